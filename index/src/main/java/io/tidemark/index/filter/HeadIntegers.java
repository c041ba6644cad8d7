package io.tidemark.index.filter;

import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.attribute.RangeKernels;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import org.apache.lucene.util.FixedBitSet;

/** The integer of one field in each row of a head. Not thread-safe. */
final class HeadIntegers {
    private final byte[] termPrefix;
    private long[] values = new long[Long.SIZE];
    /** A bit for each row that has a value. */
    private long[] presentWords = new long[1];

    private int rowCount;

    HeadIntegers(byte[] termPrefix) {
        this.termPrefix = termPrefix;
    }

    void indexRows(IntFunction<byte[]> rowTerms, int endRow) {
        for (; rowCount < endRow; rowCount++) {
            if (rowCount == values.length) {
                values = Arrays.copyOf(values, 2 * rowCount);
                presentWords = Arrays.copyOf(presentWords, 2 * presentWords.length);
            }
            OptionalLong value = AttributeTerms.findInteger(rowTerms.apply(rowCount), termPrefix);
            if (value.isPresent()) {
                values[rowCount] = value.getAsLong();
                presentWords[rowCount / Long.SIZE] |= 1L << rowCount;
            }
        }
    }

    /** The bounds are inclusive, and {@code bits} covers every indexed row. */
    void addMatches(long minimum, long maximum, FixedBitSet bits) {
        RangeKernels.addLongs(
                values, presentWords, minimum, maximum, bits.getBits(), Math.ceilDiv(rowCount, Long.SIZE));
    }
}
