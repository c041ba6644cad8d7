package io.tidemark.index.keyword;

import com.google.common.primitives.Ints;
import java.util.HashMap;
import java.util.Map;

/**
 * The shortest row of each frequency among a dense term's postings in one block whose impact reaches {@link
 * #computeMinimumImpact}. Unlike impacts, they give an exact maximum score, which can show that the block at best ties with the
 * worst hit.
 */
@SuppressWarnings("ArrayRecordComponent")
record BestPostings(int[] frequencies, int[] lengths) {
    private static final int IMPACT_RANGE = 8;

    static int computeMinimumImpact(BlockTerms terms, int term) {
        return Math.max(1, terms.getMaxImpact(term) - IMPACT_RANGE);
    }

    /** Overwrites {@code buffer}, which has room for a candidate in each row. */
    static BestPostings findPostings(SegmentBlock block, BlockTerms terms, int term, int[] buffer) {
        int minimumImpact = computeMinimumImpact(terms, term);
        RowMask allRows = new RowMask(null, 0, terms.rowCount);
        int count = DenseKernels.listImpacts(
                block.data, terms.getPostingOffset(term), 0, terms.rowCount, minimumImpact, allRows, buffer);
        Map<Integer, Integer> lengthsByFrequency = new HashMap<>();
        TermVector vector = new TermVector();
        for (int i = 0; i < count; i++) {
            int row = ImpactKernels.getRow(buffer[i]);
            int length = block.getLength(row);
            int frequency = block.findFrequency(ImpactKernels.getSum(buffer[i]), length);
            if (frequency == 0) {
                block.readTermVector(row, vector);
                frequency = vector.findFrequency(terms.getOrdinal(term));
            }
            lengthsByFrequency.merge(frequency, length, Math::min);
        }
        return new BestPostings(Ints.toArray(lengthsByFrequency.keySet()), Ints.toArray(lengthsByFrequency.values()));
    }

    float computeMaxScore(Bm25 bm25, int term) {
        float maxScore = 0;
        for (int i = 0; i < frequencies.length; i++) {
            maxScore = Math.max(maxScore, bm25.scoreTerm(term, frequencies[i], lengths[i]));
        }
        return maxScore;
    }
}
