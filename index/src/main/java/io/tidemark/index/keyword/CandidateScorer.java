package io.tidemark.index.keyword;

import io.tidemark.index.memory.Prefetcher;
import java.util.List;

/** Computes exact scores and offers the hits, in batches whose cache misses overlap. Not thread-safe. */
final class CandidateScorer {
    private static final int BATCH_SIZE = 128;
    private static final int SCORE_CACHE_SIZE = 64;

    private final QueryBlock[] blocks;
    private final Bm25 bm25;
    private final ScoredRowSink sink;
    private final Prefetcher prefetcher = Prefetcher.getForThread();

    private final int[] blockIndexes = new int[BATCH_SIZE];
    private final int[] rows = new int[BATCH_SIZE];
    private final int[] sums = new int[BATCH_SIZE];
    private final float[] scores = new float[BATCH_SIZE];
    /** Stored so that the compiler cannot remove the loads. */
    private final int[] prefetchResults = new int[BATCH_SIZE];

    private int count;

    /** A direct-mapped cache from block index and term vector key, complemented, to the exact score. */
    private final long[] cachedKeys = new long[SCORE_CACHE_SIZE];

    private final float[] cachedScores = new float[SCORE_CACHE_SIZE];

    CandidateScorer(List<QueryBlock> blocks, Bm25 bm25, ScoredRowSink sink) {
        this.blocks = blocks.toArray(new QueryBlock[0]);
        this.bm25 = bm25;
        this.sink = sink;
    }

    /** {@code candidate} has the form that {@link ImpactKernels} defines. */
    void addCandidate(int blockIndex, int candidate) {
        blockIndexes[count] = blockIndex;
        sums[count] = ImpactKernels.getSum(candidate);
        rows[count++] = ImpactKernels.getRow(candidate);
        if (count == BATCH_SIZE) {
            scoreBatch();
        }
    }

    void scoreBatch() {
        prefetchTermVectors();
        int retainedCount = 0;
        for (int i = 0; i < count; i++) {
            float score = scoreRow(blockIndexes[i], rows[i], sums[i]);
            if (score >= sink.getMinimumScore() && !sink.isRejected(getBlock(i), rows[i], score)) {
                blockIndexes[retainedCount] = blockIndexes[i];
                rows[retainedCount] = rows[i];
                scores[retainedCount++] = score;
            }
        }
        for (int i = 0; i < retainedCount; i++) {
            // A segment keeps the row's id in the cache line of its commit timestamp.
            Block block = getBlock(i);
            prefetchResults[i] = (int) block.rows.getCommitTs(block.toSourceRow(rows[i]));
        }
        for (int i = 0; i < retainedCount; i++) {
            if (!sink.isRejected(getBlock(i), rows[i], scores[i])) {
                sink.offerRow(blocks[blockIndexes[i]], rows[i], scores[i]);
            }
        }
        count = 0;
    }

    private void prefetchTermVectors() {
        for (int i = 0; i < count; i++) {
            if (getBlock(i) instanceof SegmentBlock block) {
                block.prefetchRow(rows[i], prefetcher);
            }
        }
        prefetcher.loadLines();
        int previousKey = -1;
        for (int i = 0; i < count; i++) {
            if (getBlock(i) instanceof SegmentBlock block
                    && blocks[blockIndexes[i]].terms().soleTerm < 0
                    && block.getTermVectorKey(rows[i]) != previousKey) {
                previousKey = block.getTermVectorKey(rows[i]);
                block.prefetchTermVector(rows[i], prefetcher);
            }
        }
        prefetcher.loadLines();
    }

    private float scoreRow(int blockIndex, int row, int sum) {
        QueryBlock block = blocks[blockIndex];
        if (block.terms().soleTerm >= 0 && block.terms().block instanceof SegmentBlock segmentBlock) {
            int length = segmentBlock.getLength(row);
            int frequency = segmentBlock.findFrequency(sum, length);
            if (frequency > 0) {
                return bm25.scoreTerm(block.terms().soleTerm, frequency, length);
            }
        }
        int vectorKey = block.terms().block.getTermVectorKey(row);
        // Rows with the same stems can differ in the prefix clause.
        double prefixScore = block.selection().getPrefixScore(row);
        long key = ~(((2L * blockIndex + (prefixScore > 0 ? 1 : 0)) << Integer.SIZE) | vectorKey);
        int slot = (vectorKey + blockIndex) & (SCORE_CACHE_SIZE - 1);
        if (cachedKeys[slot] != key) {
            cachedKeys[slot] = key;
            cachedScores[slot] = bm25.scoreRow(block.terms(), row, prefixScore);
        }
        return cachedScores[slot];
    }

    private Block getBlock(int index) {
        return blocks[blockIndexes[index]].terms().block;
    }
}
