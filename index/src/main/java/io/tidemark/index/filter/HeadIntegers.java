package io.tidemark.index.filter;

import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.attribute.RangeKernels;
import io.tidemark.index.work.WorkMeter;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;

/** The integer of one field in each row of a head. Not thread-safe. */
final class HeadIntegers {
    private final byte[] termPrefix;
    private final byte[] fieldPrefix;
    private long[] values = new long[Long.SIZE];
    /** A bit for each row that has a value. */
    private long[] presentWords = new long[1];

    /** The rows that have a decimal or several integers, and are tested one at a time. */
    private int[] otherRows = {};

    private int otherRowCount;
    private int rowCount;

    HeadIntegers(byte[] termPrefix) {
        this.termPrefix = termPrefix;
        fieldPrefix = Arrays.copyOf(termPrefix, termPrefix.length - 1);
    }

    void indexRows(IntFunction<byte[]> rowTerms, int endRow) {
        for (; rowCount < endRow; rowCount++) {
            if (rowCount == values.length) {
                values = Arrays.copyOf(values, 2 * rowCount);
                presentWords = Arrays.copyOf(presentWords, 2 * presentWords.length);
            }
            byte[] terms = rowTerms.apply(rowCount);
            int start = AttributeTerms.findTerm(terms, 0, fieldPrefix);
            byte type = start < 0 ? -1 : terms[start + termPrefix.length];
            if (type == AttributeTerms.DECIMAL
                    || (type == AttributeTerms.INTEGER && AttributeTerms.findNextTerm(terms, start, termPrefix) >= 0)) {
                otherRows = ArrayUtil.grow(otherRows, otherRowCount + 1);
                otherRows[otherRowCount++] = rowCount;
            } else if (type == AttributeTerms.INTEGER) {
                values[rowCount] = AttributeTerms.readNumberKey(terms, start);
                presentWords[rowCount / Long.SIZE] |= 1L << rowCount;
            }
        }
    }

    /** {@code bits} covers every indexed row. */
    void addMatches(Condition.AnyNumber condition, IntFunction<byte[]> rowTerms, FixedBitSet bits) {
        Condition.KeyRange range = condition.integers();
        if (range.minimum() <= range.maximum()) {
            RangeKernels.addLongs(
                    values,
                    presentWords,
                    range.minimum(),
                    range.maximum(),
                    bits.getBits(),
                    Math.ceilDiv(rowCount, Long.SIZE));
        }
        for (int index = 0; index < otherRowCount; index++) {
            byte[] terms = rowTerms.apply(otherRows[index]);
            WorkMeter.recordWork(terms.length);
            if (condition.matchesTerms(terms)) {
                bits.set(otherRows[index]);
            }
        }
    }
}
