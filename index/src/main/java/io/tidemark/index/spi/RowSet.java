package io.tidemark.index.spi;

import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.util.FixedBitSet;

/**
 * Some rows of one head or segment.
 *
 * @param toSourceRow maps a bit to its row in {@code rows}; consecutive bits are consecutive rows in a segment
 */
public record RowSet(Rows rows, FixedBitSet bits, IntUnaryOperator toSourceRow) {
    public int getSourceRow(int bit) {
        return toSourceRow.applyAsInt(bit);
    }

    /** Visits the set bits in ascending order until {@code visitor} returns false. The visitor may clear its bit. */
    public static void visitBits(FixedBitSet bits, IntPredicate visitor) {
        long[] words = bits.getBits();
        for (int index = 0; index < words.length; index++) {
            for (long word = words[index]; word != 0; word &= word - 1) {
                if (!visitor.test(Long.SIZE * index + Long.numberOfTrailingZeros(word))) {
                    return;
                }
            }
        }
    }
}
