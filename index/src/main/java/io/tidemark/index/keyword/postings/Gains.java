package io.tidemark.index.keyword.postings;

import io.tidemark.text.Bm25Formula;

/**
 * Bounds a posting's BM25 score in float32. Its <i>gain</i> is its score relative to that of one occurrence. That grows with the
 * row's <i>norm</i>, which is linear in its length, but only slowly.
 */
public final class Gains {
    public static final float BASE_NORM = (float) (Bm25Formula.K1 * (1 - Bm25Formula.B));

    /** By stored frequency. A saturated one counts as infinite, which keeps a bound valid. */
    private static final float[] INVERSE_FREQUENCIES = new float[Postings.SATURATED_FREQUENCY + 1];

    static {
        for (int frequency = 0; frequency < Postings.SATURATED_FREQUENCY; frequency++) {
            INVERSE_FREQUENCIES[frequency] = 1f / frequency;
        }
    }

    private Gains() {}

    /** Returns the share of its idf that a term scores: 0 if {@code storedFrequency} is 0. */
    public static float computeImpact(int storedFrequency, float norm) {
        return 1 / computeDivisor(storedFrequency, norm);
    }

    public static float computeGain(int storedFrequency, float norm) {
        return (1 + norm) / computeDivisor(storedFrequency, norm);
    }

    private static float computeDivisor(int storedFrequency, float norm) {
        return 1 + norm * INVERSE_FREQUENCIES[storedFrequency & Postings.SATURATED_FREQUENCY];
    }
}
