package io.tidemark.index.filter;

import org.apache.lucene.util.FixedBitSet;

/** Passes rows to a consumer in batches, so that the cache misses of the consumer's lookups overlap. Not thread-safe. */
final class RowBatch {
    static final int CAPACITY = 512;

    final int[] rows = new int[CAPACITY];
    int count;

    private final RowConsumer consumer;
    private boolean isStopped;

    @FunctionalInterface
    interface RowConsumer {
        /** Returns false to receive no more rows. May overwrite {@code rows}. */
        boolean acceptRows(int[] rows, int count);
    }

    RowBatch(RowConsumer consumer) {
        this.consumer = consumer;
    }

    /** Makes room for at least 64 rows, and returns false if the consumer has stopped. */
    boolean reserveSpace() {
        return count > CAPACITY - Long.SIZE ? flush() : !isStopped;
    }

    /** Adds row {@code firstRow + i} for each bit {@code i} of {@code word}. Requires {@link #reserveSpace}. */
    void addWord(int firstRow, long word) {
        int end = count;
        for (long remaining = word; remaining != 0; remaining &= remaining - 1) {
            rows[end++] = firstRow + Long.numberOfTrailingZeros(remaining);
        }
        count = end;
    }

    /** Adds row {@code firstRow + i} for each set bit {@code i} in [startBit, endBit). */
    void addBits(FixedBitSet bits, int startBit, int endBit, int firstRow) {
        long[] words = bits.getBits();
        int endIndex = startBit < endBit ? FixedBitSet.bits2words(endBit) : 0;
        for (int index = startBit >>> 6; index < endIndex; index++) {
            if (words[index] != 0) {
                if (!reserveSpace()) {
                    return;
                }
                addWord(
                        firstRow + Long.SIZE * index,
                        words[index] & BitWords.computeRangeMask(index, startBit, endBit));
            }
        }
    }

    /** Returns false if the consumer has stopped. */
    boolean flush() {
        isStopped = isStopped || (count > 0 && !consumer.acceptRows(rows, count));
        count = 0;
        return !isStopped;
    }
}
