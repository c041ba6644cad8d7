package io.tidemark.index.attribute;

import org.apache.lucene.util.FixedBitSet;

/** Passes rows to a consumer in batches, so that the cache misses of the consumer's lookups overlap. Not thread-safe. */
public final class RowBatch {
    public static final int CAPACITY = 512;

    final int[] rows = new int[CAPACITY];
    int count;

    private final RowConsumer consumer;
    private boolean isStopped;

    @FunctionalInterface
    public interface RowConsumer {
        /** Returns false to receive no more rows. May overwrite {@code rows}. */
        boolean acceptRows(int[] rows, int count);
    }

    public RowBatch(RowConsumer consumer) {
        this.consumer = consumer;
    }

    /** Makes room for at least 64 rows, and returns false if the consumer has stopped. */
    public boolean reserveSpace() {
        return count > CAPACITY - Long.SIZE ? flush() : !isStopped;
    }

    /** Adds row {@code firstRow + i} for each bit {@code i} of {@code word}. Requires {@link #reserveSpace}. */
    public void addWord(int firstRow, long word) {
        int end = count + Long.bitCount(word);
        // Writing four rows at a time, whether or not there are as many, saves a mispredicted branch for most sparse
        // words.
        int index = count;
        long remaining = word;
        do {
            for (int i = 0; i < 4; i++, remaining &= remaining - 1) {
                rows[index + i] = firstRow + Long.numberOfTrailingZeros(remaining);
            }
            index += 4;
        } while (index < end);
        count = end;
    }

    public void addRange(int startRow, int endRow) {
        for (int row = startRow; row < endRow && reserveSpace(); row += Long.SIZE) {
            addWord(row, BitWords.computeRangeMask(0, 0, endRow - row));
        }
    }

    /** Adds row {@code firstRow + i} for each set bit {@code i} in [startBit, endBit). */
    public void addBits(FixedBitSet bits, int startBit, int endBit, int firstRow) {
        long[] words = bits.getBits();
        int endIndex = startBit < endBit ? FixedBitSet.bits2words(endBit) : 0;
        for (int start = startBit >>> 6; start < endIndex && !isStopped; start += Long.SIZE) {
            long nonzeroWords = 0;
            for (int index = Math.min(endIndex, start + Long.SIZE) - 1; index >= start; index--) {
                nonzeroWords = 2 * nonzeroWords + ((words[index] | -words[index]) >>> 63);
            }
            for (; nonzeroWords != 0 && reserveSpace(); nonzeroWords &= nonzeroWords - 1) {
                int index = start + Long.numberOfTrailingZeros(nonzeroWords);
                addWord(
                        firstRow + Long.SIZE * index,
                        words[index] & BitWords.computeRangeMask(index, startBit, endBit));
            }
        }
    }

    /** Returns false if the consumer has stopped. */
    public boolean flush() {
        isStopped = isStopped || (count > 0 && !consumer.acceptRows(rows, count));
        count = 0;
        return !isStopped;
    }
}
