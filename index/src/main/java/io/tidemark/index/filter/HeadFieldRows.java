package io.tidemark.index.filter;

import io.tidemark.index.attribute.AttributeTerms;
import java.util.function.IntFunction;
import org.apache.lucene.util.FixedBitSet;

/** The rows of a head that have one field. Not thread-safe. */
final class HeadFieldRows {
    private final byte[] fieldPrefix;
    private FixedBitSet rows = new FixedBitSet(0);
    private int rowCount;

    HeadFieldRows(byte[] fieldPrefix) {
        this.fieldPrefix = fieldPrefix;
    }

    /** First indexes the rows that only {@code bits} covers. */
    void addMatches(IntFunction<byte[]> rowTerms, FixedBitSet bits) {
        rows = FixedBitSet.ensureCapacity(rows, bits.length());
        for (; rowCount < bits.length(); rowCount++) {
            if (AttributeTerms.findTerm(rowTerms.apply(rowCount), 0, fieldPrefix) >= 0) {
                rows.set(rowCount);
            }
        }
        FixedBitSet.orRange(rows, 0, bits, 0, bits.length());
    }
}
