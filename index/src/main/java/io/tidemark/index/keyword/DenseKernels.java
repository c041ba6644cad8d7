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
import jdk.incubator.vector.VectorOperators;

/** The SIMD loops over all rows of a range, which starts at a multiple of 64. */
final class DenseKernels {
    static final int TERMS_PER_PASS = 4;
    static final double MAX_RELATIVE_ERROR = 0.04;

    private DenseKernels() {}

    /**
     * Adds the first four of {@code count} terms from {@code first}, or all if they are fewer. Their weights are rounded up
     * to a common scale, which overestimates their sum by less than {@link #MAX_RELATIVE_ERROR} of its maximum, plus 5.
     */
    static void addImpacts(
            MemorySegment data,
            int[] offsets,
            int[] weights,
            int first,
            int count,
            int startRow,
            int endRow,
            short[] sums) {
        int last = first + Math.min(count, TERMS_PER_PASS) - 1;
        int weightSum = 0;
        for (int index = first; index <= last; index++) {
            weightSum += weights[index];
        }
        // The multipliers sum to at most 256, so their products fit in 16 bits.
        int droppedBits =
                Math.min(Byte.SIZE, Integer.SIZE - Integer.numberOfLeadingZeros(weightSum / (256 - TERMS_PER_PASS)));
        int shift = Byte.SIZE - droppedBits;
        ShortVector rounding = ShortVector.broadcast(SHORTS, (short) ((1 << shift) - 1));
        ShortVector multiplier0 = createMultiplier(weights, first, last, droppedBits);
        ShortVector multiplier1 = createMultiplier(weights, first + 1, last, droppedBits);
        ShortVector multiplier2 = createMultiplier(weights, first + 2, last, droppedBits);
        ShortVector multiplier3 = createMultiplier(weights, first + 3, last, droppedBits);
        long offset0 = offsets[first];
        long offset1 = offsets[Math.min(last, first + 1)];
        long offset2 = offsets[Math.min(last, first + 2)];
        long offset3 = offsets[last];
        for (int group = startRow; group < endRow; group += GROUP_ROWS) {
            for (int lane = 0; lane < HALF_GROUP_ROWS; lane += LANES) {
                int position = group + 2 * lane;
                ShortVector pairs0 = ShortVector.fromMemorySegment(SHORTS, data, offset0 + position, LITTLE_ENDIAN);
                ShortVector pairs1 = ShortVector.fromMemorySegment(SHORTS, data, offset1 + position, LITTLE_ENDIAN);
                ShortVector pairs2 = ShortVector.fromMemorySegment(SHORTS, data, offset2 + position, LITTLE_ENDIAN);
                ShortVector pairs3 = ShortVector.fromMemorySegment(SHORTS, data, offset3 + position, LITTLE_ENDIAN);
                ShortVector high = pairs0.lanewise(LSHR, Byte.SIZE)
                        .mul(multiplier0)
                        .add(pairs1.lanewise(LSHR, Byte.SIZE).mul(multiplier1))
                        .add(pairs2.lanewise(LSHR, Byte.SIZE).mul(multiplier2))
                        .add(pairs3.lanewise(LSHR, Byte.SIZE).mul(multiplier3));
                // A pair is low + 256 * high, and the arithmetic is modulo 65,536.
                ShortVector low = pairs0.mul(multiplier0)
                        .add(pairs1.mul(multiplier1))
                        .add(pairs2.mul(multiplier2))
                        .add(pairs3.mul(multiplier3))
                        .sub(high.lanewise(VectorOperators.LSHL, Byte.SIZE));
                int lowRow = group + lane;
                int highRow = lowRow + HALF_GROUP_ROWS;
                low.add(rounding)
                        .lanewise(LSHR, shift)
                        .add(ShortVector.fromArray(SHORTS, sums, lowRow))
                        .intoArray(sums, lowRow);
                high.add(rounding)
                        .lanewise(LSHR, shift)
                        .add(ShortVector.fromArray(SHORTS, sums, highRow))
                        .intoArray(sums, highRow);
            }
        }
    }

    /** Lists the rows of {@code mask} with a positive {@code minimumImpact}; a candidate's sum is its impact. */
    static int listImpacts(
            MemorySegment data,
            long offset,
            int startRow,
            int endRow,
            int minimumImpact,
            RowMask mask,
            int[] candidates) {
        short minimum = (short) (minimumImpact << Byte.SIZE);
        int count = 0;
        for (int group = startRow; group < endRow; group += GROUP_ROWS) {
            long bits = 0;
            for (int lane = 0; lane < HALF_GROUP_ROWS; lane += LANES) {
                ShortVector pairs =
                        ShortVector.fromMemorySegment(SHORTS, data, offset + group + 2L * lane, LITTLE_ENDIAN);
                bits |= pairs.lanewise(VectorOperators.LSHL, Byte.SIZE)
                                .compare(VectorOperators.UGE, minimum)
                                .toLong()
                        << lane;
                bits |= pairs.compare(VectorOperators.UGE, minimum).toLong() << (HALF_GROUP_ROWS + lane);
            }
            if (bits != 0) {
                for (bits &= mask.getWord(group); bits != 0; bits &= bits - 1) {
                    int row = group + Long.numberOfTrailingZeros(bits);
                    candidates[count++] = (row << SUM_BITS) | ImpactKernels.readDenseImpact(data, offset, row);
                }
            }
        }
        return count;
    }

    /** Counts the rows that are in {@code mask} and whose sum reaches {@code cutoff}. */
    static int countCandidates(short[] sums, int startRow, int endRow, int cutoff, RowMask mask) {
        int count = 0;
        for (int group = startRow; group < endRow; group += GROUP_ROWS) {
            count += Long.bitCount(compareGroup(sums, group, (short) cutoff) & mask.getWord(group));
        }
        return count;
    }

    /** Appends the rows that {@link #countCandidates} counts, clears the range's sums, and returns the new count. */
    static int drainCandidates(ScanBuffers buffers, int startRow, int endRow, int cutoff, RowMask mask, int count) {
        short[] sums = buffers.sums;
        int[] candidates = buffers.candidates;
        int newCount = count;
        for (int group = startRow; group < endRow; group += GROUP_ROWS) {
            long bits = compareGroup(sums, group, (short) cutoff);
            if (bits != 0) {
                for (bits &= mask.getWord(group); bits != 0; bits &= bits - 1) {
                    int row = group + Long.numberOfTrailingZeros(bits);
                    candidates[newCount++] = (row << SUM_BITS) | sums[row];
                }
            }
        }
        Arrays.fill(sums, startRow, endRow, (short) 0);
        return newCount;
    }

    private static ShortVector createMultiplier(int[] weights, int index, int last, int droppedBits) {
        int weight = index <= last ? weights[index] : 0;
        return ShortVector.broadcast(SHORTS, (short) -(-weight >> droppedBits));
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
