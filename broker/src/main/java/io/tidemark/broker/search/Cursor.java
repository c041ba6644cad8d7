package io.tidemark.broker.search;

import io.tidemark.api.proto.SearchAfter;

/**
 * Where a search continues.
 *
 * @param expiresTs the cluster timestamp after which the cursor is refused
 * @param offset the number of hits on earlier pages
 * @param fusedDigest identifies the fused list; hybrid mode only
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
        SearchAfter lastHit) {

    Cursor advancePosition(int hitCount, long newFusedDigest, SearchAfter newLastHit) {
        return new Cursor(
                collectionId,
                snapshotTs,
                manifestVersion,
                expiresTs,
                queryDigest,
                offset + hitCount,
                newFusedDigest,
                newLastHit);
    }
}
