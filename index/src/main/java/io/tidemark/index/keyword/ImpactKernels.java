package io.tidemark.index.keyword;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The inner loops, over one 15-bit sum of weighted impacts for each row. All rounding is upwards.
 *
 * <p>A dense term is stored in groups of 64 rows, as 32 shorts: rows 0 to 31 in the low bytes and rows 32 to 63 in the
 * high bytes. A mask and a shift then widen it with any vector size. A <i>candidate</i> is {@code sum << 16 | row}, and
 * a <i>weight</i> is a multiplier with 8 fractional bits.
 */
final class ImpactKernels {
    static final int GROUP_ROWS = 64;
    static final int ROW_BITS = 16;
    static final int ROW_MASK = (1 << ROW_BITS) - 1;
    static final int MAX_SUM = Short.MAX_VALUE;

    /** The weight that multiplies by 1. */
    static final int UNIT_WEIGHT = 1 << Byte.SIZE;

    static final int HALF_GROUP_ROWS = GROUP_ROWS / 2;
    static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_PREFERRED.length() > HALF_GROUP_ROWS
            ? ShortVector.SPECIES_512
            : ShortVector.SPECIES_PREFERRED;
    static final int LANES = SHORTS.length();

    private ImpactKernels() {}

    static int createCandidate(int row, int sum) {
        return (sum << ROW_BITS) | row;
    }

    static int getRow(int candidate) {
        return candidate & ROW_MASK;
    }

    static int getSum(int candidate) {
        return candidate >>> ROW_BITS;
    }

    static int roundUpToGroup(int rowCount) {
        return (rowCount + GROUP_ROWS - 1) & -GROUP_ROWS;
    }

    static int getDenseIndex(int row) {
        return (row & -GROUP_ROWS) | ((row & (HALF_GROUP_ROWS - 1)) << 1) | ((row / HALF_GROUP_ROWS) & 1);
    }

    /** Returns a weight that multiplies by at least {@code factor}. */
    static int createWeight(double factor) {
        return (int) Math.ceil(factor * UNIT_WEIGHT);
    }

    static int weighImpact(int impact, int weight) {
        return (impact * weight + 0xFF) >>> Byte.SIZE;
    }

    /** Returns the row in bits 0 to 15 and the impact in bits 16 to 23. */
    static int readPosting(MemorySegment data, long offset, int index) {
        return data.get(SegmentBlock.INT, offset + (long) SegmentBlock.POSTING_BYTES * index);
    }

    static int readDenseImpact(MemorySegment data, long offset, int row) {
        return data.get(ValueLayout.JAVA_BYTE, offset + getDenseIndex(row)) & 0xFF;
    }

    /** Sets the bits of a dense term's rows, one word for each group. */
    static void addDenseRows(MemorySegment data, long offset, long[] words) {
        for (int word = 0; word < words.length; word++) {
            long bits = 0;
            for (int lane = 0; lane < HALF_GROUP_ROWS; lane += LANES) {
                ShortVector pairs = ShortVector.fromMemorySegment(
                        SHORTS, data, offset + (long) GROUP_ROWS * word + 2L * lane, LITTLE_ENDIAN);
                bits |= pairs.and((short) 0xFF)
                                .compare(VectorOperators.NE, (short) 0)
                                .toLong()
                        << lane;
                bits |= pairs.and((short) 0xFF00)
                                .compare(VectorOperators.NE, (short) 0)
                                .toLong()
                        << (HALF_GROUP_ROWS + lane);
            }
            words[word] |= bits;
        }
    }

    static void probeDenseImpacts(MemorySegment data, long offset, int weight, int[] candidates, int count) {
        for (int i = 0; i < count; i++) {
            candidates[i] += weighImpact(readDenseImpact(data, offset, getRow(candidates[i])), weight) << ROW_BITS;
        }
    }
}
