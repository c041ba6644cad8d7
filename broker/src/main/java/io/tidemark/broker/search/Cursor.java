package io.tidemark.broker.search;

import io.tidemark.api.proto.SearchAfter;
import io.tidemark.api.proto.Statistics;

/**
 * Where a search continues.
 *
 * @param expiresTs the cluster timestamp after which the cursor is refused
 * @param offset the number of hits on earlier pages
 * @param fusedDigest identifies the fused list; hybrid mode only
 * @param statistics the keyword lane's, or empty. Counting them again would cost a reader time for every document that
 *     has changed since the snapshot.
 * @param lastHit the last hit of the previous page; single-lane modes only
 */
record Cursor(
        long collectionId,
        long snapshotTs,
        long manifestVersion,
        long expiresTs,
        long queryDigest,
        long offset,
        long fusedDigest,
        Statistics statistics,
        SearchAfter lastHit) {

    Cursor advancePosition(int hitCount, long newFusedDigest, Statistics newStatistics, SearchAfter newLastHit) {
        return new Cursor(
                collectionId,
                snapshotTs,
                manifestVersion,
                expiresTs,
                queryDigest,
                offset + hitCount,
                newFusedDigest,
                newStatistics,
                newLastHit);
    }
}
