package io.tidemark.broker.search;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.api.proto.Statistics;
import io.tidemark.broker.snapshot.SnapshotRequest;

/**
 * Where a search or a scan continues.
 *
 * @param epochId that of the snapshot, which tells it from one of another history; 0 if it is unknown
 * @param expiresTs the cluster timestamp, less all skips, after which the cursor is refused
 * @param offset the number of hits on earlier pages
 * @param fusedDigest identifies the fused list, or the earlier hits of a reranked search
 * @param statistics the keyword lane's, or empty. Counting them again would cost a reader time for every document that
 *     has changed since the snapshot.
 * @param lastHit the last hit of the previous page; single-lane modes only
 */
record Cursor(
        long collectionId,
        long snapshotTs,
        long epochId,
        long manifestVersion,
        long expiresTs,
        long queryDigest,
        long offset,
        long fusedDigest,
        Statistics statistics,
        SearchAfter lastHit) {

    static Cursor createStart(SnapshotRead read, long epochId, long manifestVersion, long expiresTs, long queryDigest) {
        return new Cursor(
                read.getCollection().getId(),
                read.getSnapshotTs(),
                epochId,
                manifestVersion,
                expiresTs,
                queryDigest,
                0,
                0,
                Statistics.getDefaultInstance(),
                SearchAfter.getDefaultInstance());
    }

    static TidemarkException createExpiryFailure(String reason) {
        return new TidemarkException(
                ErrorCode.CURSOR_EXPIRED, "'cursor' expired: " + reason + "; start again without a cursor");
    }

    /** Throws {@code invalid_request} unless a request with this digest and snapshot may continue here. */
    void checkRequest(long requestDigest, SnapshotRequest snapshot) {
        if (queryDigest != requestDigest
                || snapshot.minTs() > snapshotTs
                || snapshot.exactTs().orElse(snapshotTs) != snapshotTs) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "'cursor' belongs to a different search or scan; repeat the first request unchanged and add"
                            + " 'cursor'");
        }
    }

    /** Throws {@code unavailable} unless {@code digest} identifies the ranking that the previous page had. */
    void checkRanking(long digest) {
        if (digest != fusedDigest) {
            throw new TidemarkException(
                    ErrorCode.UNAVAILABLE,
                    "The replicas ranked snapshot " + snapshotTs
                            + " differently than for page one; retry this page, or start a new search");
        }
    }

    Cursor advancePosition(int hitCount, long newFusedDigest, Statistics newStatistics, SearchAfter newLastHit) {
        return new Cursor(
                collectionId,
                snapshotTs,
                epochId,
                manifestVersion,
                expiresTs,
                queryDigest,
                offset + hitCount,
                newFusedDigest,
                newStatistics,
                newLastHit);
    }
}
