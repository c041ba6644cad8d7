package io.tidemark.index.vector;

import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;

import io.tidemark.api.Limits;
import java.util.Arrays;
import java.util.List;

/**
 * Decides whether a partition is searched approximately or exactly. The decision depends only on the query and on the
 * partition's live documents at the snapshot.
 */
final class PartitionMode {
    /** Collections up to this estimated document count are searched exactly. */
    static final int MAX_EXACT_DOCUMENT_COUNT = 50_000;

    /** Twice the largest page, which allows for an uneven spread of the matches over the partitions. */
    private static final int MIN_COLLECTION_ELIGIBLE_COUNT = 2 * Limits.MAX_HIT_COUNT;

    private static final int MIN_PARTITION_ELIGIBLE_COUNT = 64;

    private final VectorQuery query;
    private final QueryScorer scorer;
    private final Candidates candidates;
    private final long[] masks;
    private int eligibleCount;

    PartitionMode(VectorQuery query, QueryScorer scorer, Candidates candidates, long[] masks) {
        this.query = query;
        this.scorer = scorer;
        this.candidates = candidates;
        this.masks = masks;
    }

    /**
     * A partition is approximate only if it has its share of a full page in eligible matches. A page is therefore full
     * even if the filter matches few documents, or only duplicates of one ineligible document.
     */
    boolean isApproximate(List<SourceRows> sources) {
        if (query.request().getExact()) {
            return false;
        }
        int partitionCount = Math.max(1, query.request().getCollectionPartitionCount());
        long visibleCount = 0;
        for (SourceRows source : sources) {
            visibleCount += source.getRows().countVisibleRows(query.collectionId(), query.snapshotTs());
        }
        return visibleCount * partitionCount > MAX_EXACT_DOCUMENT_COUNT
                && hasEligibleMatches(
                        sources,
                        Math.max(MIN_PARTITION_ELIGIBLE_COUNT, MIN_COLLECTION_ELIGIBLE_COUNT / partitionCount));
    }

    private boolean hasEligibleMatches(List<SourceRows> sources, int requiredCount) {
        eligibleCount = 0;
        int scannedBlockCount = 0;
        for (SourceRows source : sources) {
            VectorStorage storage = source.getStorage();
            for (int block = source.getFirstBlock(); block < source.getEndBlock(); ) {
                // The blocks that the missing matches need, at the density observed so far.
                long neededCount = (long) (requiredCount - eligibleCount)
                                * (scannedBlockCount + 1)
                                / (eligibleCount + BLOCK_ROW_COUNT)
                        + 1;
                int blockCount =
                        (int) Math.min(neededCount, Math.min(Stripe.MAX_BLOCK_COUNT, source.getEndBlock() - block));
                Arrays.fill(masks, 0, blockCount, -1L);
                source.restrictMasks(masks, block, blockCount);
                candidates.scoreRows(
                        storage.vectors(), scorer, masks, block, blockCount, Float.NEGATIVE_INFINITY, (row, score) -> {
                            if (source.isMatch(row) && scorer.isEligible(storage, row, score)) {
                                eligibleCount++;
                            }
                        });
                if (eligibleCount >= requiredCount) {
                    return true;
                }
                block += blockCount;
                scannedBlockCount += blockCount;
            }
        }
        return false;
    }
}
