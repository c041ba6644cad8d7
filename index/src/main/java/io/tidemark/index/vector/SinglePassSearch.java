package io.tidemark.index.vector;

import java.util.List;

/**
 * Searches one source of a small partition of a collection that has many. A row is eligible if its level is within
 * a margin of its score. That depends on no other row, so the hits of all of a reader's partitions raise one
 * minimum level, and a partition without a hit costs little more than its scan. See journal/many-partitions.md.
 */
record SinglePassSearch(SourceRows source, EmbeddingScorer scorer, HitCollector hits, RowBuffer buffer)
        implements SourceSearch {
    // Both determine results. With fewer partitions, the leading hits of all are about those of the collection.
    private static final int MIN_PARTITION_COUNT = 24;
    private static final int MAX_DOCUMENT_COUNT = 65_536;

    /** @param documentCount the collection's live documents in the partition */
    static boolean isApplicable(long documentCount, int partitionCount) {
        return partitionCount >= MIN_PARTITION_COUNT && documentCount <= MAX_DOCUMENT_COUNT;
    }

    /** Returns true if the live matches that are eligible at any level fill the partition's share of the largest page. */
    static boolean canFillPage(List<SourceRows> sources, int partitionCount, EmbeddingScorer scorer, RowBuffer buffer) {
        int missingCount = LeadingScores.computePageShare(partitionCount);
        if (SourceRows.sumEstimatedMatchCounts(sources) < missingCount) {
            return false;
        }
        for (SourceRows source : sources) {
            for (int row = source.getRange().startRow(); row < source.getRange().endRow(); ) {
                row = source.listFirstRows(row, missingCount + missingCount / 4 + 1, buffer);
                scorer.scoreRows(source, Float.NEGATIVE_INFINITY, buffer);
                for (int i = 0; i < buffer.count; i++) {
                    if (buffer.scores[i] <= EmbeddingScorer.ALWAYS_ELIGIBLE_SCORE
                            && source.isMatch(buffer.rows[i])
                            && --missingCount == 0) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    @Override
    public ScanRange getScanRange() {
        return source.createScanRange(BlockMasks.CAPACITY);
    }

    @Override
    public void searchBlocks(int firstBlock, int endBlock) {
        int minimumLevel = scorer.computeSinglePassLevel(hits.getMinimumScore());
        source.selectRows(firstBlock, endBlock, buffer.selection);
        CodeScanKernel.scanBlocks(
                source.getStorage().codes(), scorer.getTableAddress(buffer), (byte) minimumLevel, buffer);
        buffer.count = 0;
        buffer.appendSelection();
        if (buffer.count == 0) {
            return;
        }
        scorer.scoreRows(source, hits.getMinimumScore(), buffer);
        int firstRow = firstBlock * VectorStorage.BLOCK_ROW_COUNT;
        buffer.retainRows(
                i -> buffer.getLevel(buffer.rows[i] - firstRow) >= scorer.computeSinglePassLevel(buffer.scores[i])
                        && source.isMatch(buffer.rows[i]));
        if (buffer.count > 0) {
            hits.offerHits(source, buffer);
        }
    }
}
