package io.tidemark.index.keyword.scan;

import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.Postings;
import io.tidemark.index.keyword.term.Buffers;
import io.tidemark.text.Bm25Formula;
import org.jspecify.annotations.Nullable;

/** Rows of one range that are scored together, one term after another. Not thread-safe. */
final class ScoredRows {
    /** Holds at least one row of the longest query. */
    private static final int FREQUENCY_CAPACITY = 1 << 16;

    int count;
    final int[] rows = new int[Postings.MAX_LOOKUP_COUNT];
    final int[] sourceRows = new int[rows.length];
    final int[] lengths = new int[rows.length];
    final float[] scores = new float[rows.length];

    private final double[] norms = new double[rows.length];
    private final double[] sums = new double[rows.length];

    /** The terms that the range has, in query order. */
    private int[] terms = {};

    private int termCount;

    /** For each of those terms in turn, the frequencies of all rows. */
    private final int[] frequencies = new int[FREQUENCY_CAPACITY];

    static int computeCapacity(int queryTermCount) {
        return Math.min(Postings.MAX_LOOKUP_COUNT, FREQUENCY_CAPACITY / Math.max(1, queryTermCount));
    }

    /**
     * Sets the scores from {@link #rows} and {@link #lengths}. The scores equal {@link Bm25#scoreRow}, because an absent
     * term adds exactly 0.
     */
    void computeScores(QueryBlock block, LengthRange range, Bm25 bm25) {

        findFrequencies(block.terms.postings(), range);
        for (int i = 0; i < count; i++) {
            norms[i] = bm25.computeNorm(lengths[i]);
            sums[i] = 0;
        }
        for (int index = 0; index < termCount; index++) {
            addTermScores(bm25.getIdf(terms[index]), index * count);
        }
        RowSelection selection = block.prefixRows == null ? null : block.selection;
        for (int i = 0; i < count; i++) {
            scores[i] = (float) (sums[i] + (selection == null ? 0 : selection.getPrefixScore(rows[i])));
        }
    }

    private void findFrequencies(@Nullable Postings[] postings, LengthRange range) {
        terms = Buffers.ensureCapacity(terms, postings.length);
        termCount = 0;
        for (int term = 0; term < postings.length; term++) {
            Postings termPostings = postings[term];
            if (termPostings != null && termPostings.getMaxFrequency(range) > 0) {
                termPostings.findExactFrequencies(range, rows, count, frequencies, termCount * count);
                terms[termCount++] = term;
            }
        }
    }

    private void addTermScores(double idf, int start) {
        for (int i = 0; i < count; i++) {
            sums[i] += Bm25Formula.computeTermScore(idf, frequencies[start + i], norms[i]);
        }
    }

    /** Writes the signature of row {@code index} in the form of {@code Candidates.signatures}, and returns its size. */
    int readSignature(int index, int[] signature) {
        int size = 2;
        for (int i = 0; i < termCount; i++) {
            int frequency = frequencies[i * count + index];
            signature[size] = terms[i];
            signature[size + 1] = frequency;
            size += 2 * (-frequency >>> 31);
        }
        signature[0] = lengths[index];
        signature[1] = size / 2 - 1;
        return size;
    }
}
