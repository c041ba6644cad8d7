package io.tidemark.index.vector;

import io.tidemark.api.Limits;
import java.util.List;

/**
 * Selects the {@link Eligibility} of a partition. It depends only on the query and on the partition's live documents at the
 * snapshot.
 *
 * @param minListDocumentCount a partition with at least this many of the collection's documents uses lists
 */
record EligibilitySelector(VectorQuery query, QueryScorer scorer, Candidates candidates, int minListDocumentCount) {
    /** Collections up to this estimated document count are searched exactly. */
    static final int MAX_EXACT_DOCUMENT_COUNT = 50_000;

    /** Twice the largest page, which allows for an uneven spread of the matches over the partitions. */
    private static final int MIN_COLLECTION_ELIGIBLE_COUNT = 2 * Limits.MAX_HIT_COUNT;

    private static final int MIN_PARTITION_ELIGIBLE_COUNT = 64;

    /**
     * A partition is approximate only if it has its share of a full page in eligible matches. A page is therefore full
     * even if the filter matches few documents, or only duplicates of one ineligible document.
     */
    Eligibility selectEligibility(List<SourceRows> sources) {
        if (query.request().getExact()) {
            return Eligibility.ALL;
        }
        int partitionCount = Math.max(1, query.request().getCollectionPartitionCount());
        long visibleCount = 0;
        long maxMatchCount = 0;
        for (SourceRows source : sources) {
            visibleCount += source.getRows().countVisibleRows(query.collectionId(), query.snapshotTs());
            maxMatchCount += source.getEstimatedMatchCount();
        }
        int requiredCount = Math.max(MIN_PARTITION_ELIGIBLE_COUNT, MIN_COLLECTION_ELIGIBLE_COUNT / partitionCount);
        if (visibleCount * partitionCount <= MAX_EXACT_DOCUMENT_COUNT || maxMatchCount < requiredCount) {
            return Eligibility.ALL;
        }
        Eligibility eligibility = visibleCount < minListDocumentCount ? Eligibility.CODES : Eligibility.CODES_AND_LISTS;
        return hasEligibleMatches(sources, eligibility, requiredCount) ? eligibility : Eligibility.ALL;
    }

    private boolean hasEligibleMatches(List<SourceRows> sources, Eligibility eligibility, int requiredCount) {
        int eligibleCount = 0;
        int selectedBlockCount = 0;
        for (SourceRows source : sources) {
            RowLayout layout = new RowLayout(source);
            for (int block = layout.getFirstBlock(); block < layout.getEndBlock(); ) {
                // The blocks that the missing matches need, at the density observed so far.
                long neededCount = (long) (requiredCount - eligibleCount)
                                * (selectedBlockCount + 1)
                                / (eligibleCount + VectorStorage.BLOCK_ROW_COUNT)
                        + 1;
                block = layout.selectBlocks(
                        block,
                        layout.getEndBlock(),
                        (int) Math.min(neededCount, BlockMasks.CAPACITY),
                        Float.NEGATIVE_INFINITY,
                        candidates.selection);
                selectedBlockCount += candidates.selection.count;
                candidates.startPasses();
                while (candidates.advancePass(layout, source.getStorage().vectors(), scorer)) {
                    eligibleCount += countEligibleMatches(source, eligibility);
                    if (eligibleCount >= requiredCount) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** Nearly every row scores so low that it is eligible, which needs no square root to prove. */
    private int countEligibleMatches(SourceRows source, Eligibility eligibility) {
        long squaredBound = scorer.computeSquaredBound(Eligibility.ALWAYS_ELIGIBLE_SCORE);
        int count = 0;
        for (int i = 0; i < candidates.getRowCount(); i++) {
            int row = candidates.getRow(i);
            long products = candidates.getProducts(i);
            if (QueryScorer.canReachScore(products, squaredBound)) {
                float score = scorer.computeScore(products);
                if (Float.isNaN(score) || !eligibility.isEligible(scorer, source.getStorage(), row, score)) {
                    continue;
                }
            }
            count += source.isMatch(row) ? 1 : 0;
        }
        return count;
    }
}
