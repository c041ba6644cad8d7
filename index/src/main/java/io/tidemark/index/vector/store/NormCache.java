package io.tidemark.index.vector.store;

/**
 * The squared norms of the embeddings of one table that exact scans have read. They are half of the work of scoring a row. Thread-safe: a
 * race only repeats a computation.
 */
public final class NormCache {
    /** Each squared norm plus 1, or 0 if it is unknown or too large, as that of a text with over 1,000 distinct tokens is. */
    private final char[] values;

    NormCache(int recordCount) {
        values = new char[recordCount];
    }

    /** Sets {@code squaredNorms[0, count)} to those of the records from {@code firstIndex}, and returns true if all are known. */
    public boolean readNorms(int firstIndex, int count, int[] squaredNorms) {
        int signs = 0;
        for (int i = 0; i < count; i++) {
            int squaredNorm = values[firstIndex + i] - 1;
            squaredNorms[i] = squaredNorm;
            signs |= squaredNorm;
        }
        return signs >= 0;
    }

    public void writeNorms(int firstIndex, int count, int[] squaredNorms) {
        for (int i = 0; i < count; i++) {
            if (values[firstIndex + i] == 0 && squaredNorms[i] < Character.MAX_VALUE) {
                values[firstIndex + i] = (char) (squaredNorms[i] + 1);
            }
        }
    }
}
