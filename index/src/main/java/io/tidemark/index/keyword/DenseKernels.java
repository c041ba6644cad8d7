package io.tidemark.index.keyword;

import static io.tidemark.index.keyword.ImpactKernels.GROUP_ROWS;
import static io.tidemark.index.keyword.ImpactKernels.HALF_GROUP_ROWS;
import static io.tidemark.index.keyword.ImpactKernels.LANES;
import static io.tidemark.index.keyword.ImpactKernels.SHORTS;
import static io.tidemark.index.keyword.ImpactKernels.SUM_BITS;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import jdk.incubator.vector.ShortVector;

/** The SIMD loops over all rows of a range, which starts at a multiple of 64. */
final class DenseKernels {
    private DenseKernels() {}

    static void addImpacts(
            MemorySegment data, long offset, int startRow, int endRow, int weight, short[] sums, int sumsOffset) {
        // Without its trailing zeros, the weight gives the result of weighImpact in 16-bit arithmetic.
        int zeroCount = Math.min(Byte.SIZE, Integer.numberOfTrailingZeros(weight));
        int shift = Byte.SIZE - zeroCount;
        ShortVector multiplier = ShortVector.broadcast(SHORTS, (short) (weight >>> zeroCount));
        ShortVector rounding = ShortVector.broadcast(SHORTS, (short) ((1 << shift) - 1));
        for (int group = startRow; group < endRow; group += GROUP_ROWS) {
            for (int lane = 0; lane < HALF_GROUP_ROWS; lane += LANES) {
                ShortVector pairs =
                        ShortVector.fromMemorySegment(SHORTS, data, offset + group + 2L * lane, LITTLE_ENDIAN);
                int low = sumsOffset + group + lane;
                int high = low + HALF_GROUP_ROWS;
                pairs.and((short) 0xFF)
                        .mul(multiplier)
                        .add(rounding)
                        .lanewise(LSHR, shift)
                        .add(ShortVector.fromArray(SHORTS, sums, low))
                        .intoArray(sums, low);
                pairs.lanewise(LSHR, Byte.SIZE)
                        .mul(multiplier)
                        .add(rounding)
                        .lanewise(LSHR, shift)
                        .add(ShortVector.fromArray(SHORTS, sums, high))
                        .intoArray(sums, high);
            }
        }
    }

    /** Counts the rows that are in {@code mask} and whose sum reaches {@code cutoff}. */
    static int countCandidates(short[] sums, int sumsOffset, int startRow, int endRow, int cutoff, RowMask mask) {
        int count = 0;
        for (int group = startRow; group < endRow; group += GROUP_ROWS) {
            count += Long.bitCount(compareGroup(sums, sumsOffset + group, (short) cutoff) & mask.getWord(group));
        }
        return count;
    }

    /** Appends the rows that {@link #countCandidates} counts, clears the range's sums, and returns the new count. */
    static int drainCandidates(
            ScanBuffers buffers, int sumsOffset, int startRow, int endRow, int cutoff, RowMask mask, int count) {
        short[] sums = buffers.sums;
        int[] candidates = buffers.candidates;
        int newCount = count;
        for (int group = startRow; group < endRow; group += GROUP_ROWS) {
            long bits = compareGroup(sums, sumsOffset + group, (short) cutoff);
            if (bits != 0) {
                for (bits &= mask.getWord(group); bits != 0; bits &= bits - 1) {
                    int row = group + Long.numberOfTrailingZeros(bits);
                    candidates[newCount++] = (row << SUM_BITS) | sums[sumsOffset + row];
                }
            }
        }
        Arrays.fill(sums, sumsOffset + startRow, sumsOffset + endRow, (short) 0);
        return newCount;
    }

    private static long compareGroup(short[] sums, int index, short cutoff) {
        long bits = 0;
        for (int lane = 0; lane < GROUP_ROWS; lane += LANES) {
            bits |= ShortVector.fromArray(SHORTS, sums, index + lane)
                            .compare(GE, cutoff)
                            .toLong()
                    << lane;
        }
        return bits;
    }
}
