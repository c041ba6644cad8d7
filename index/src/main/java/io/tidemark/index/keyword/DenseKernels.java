package io.tidemark.index.keyword;

import static io.tidemark.index.keyword.ImpactKernels.GROUP_ROWS;
import static io.tidemark.index.keyword.ImpactKernels.HALF_GROUP_ROWS;
import static io.tidemark.index.keyword.ImpactKernels.LANES;
import static io.tidemark.index.keyword.ImpactKernels.ROW_BITS;
import static io.tidemark.index.keyword.ImpactKernels.ROW_MASK;
import static io.tidemark.index.keyword.ImpactKernels.SHORTS;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;

/** The SIMD loops over all rows of a range, which starts at a multiple of 64. */
final class DenseKernels {
    static final int TERMS_PER_PASS = 4;
    static final double MAX_RELATIVE_ERROR = 0.04;

    private static final VectorSpecies<Integer> INTS = SHORTS.withLanes(int.class);
    private static final int INT_LANES = INTS.length();
    /** Moves the first half of the lanes to the low halves of int lanes, and the second half to the high halves. */
    private static final VectorShuffle<Short> INTERLEAVE =
            VectorShuffle.fromOp(SHORTS, lane -> lane / 2 + lane % 2 * INT_LANES);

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
            int[] sums) {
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
                IntVector lowSums = low.add(rounding)
                        .lanewise(LSHR, shift)
                        .rearrange(INTERLEAVE)
                        .reinterpretAsInts();
                IntVector highSums = high.add(rounding)
                        .lanewise(LSHR, shift)
                        .rearrange(INTERLEAVE)
                        .reinterpretAsInts();
                // Written out, because a vector is allocated if the compiler does not inline a method that receives it.
                int row = group + lane;
                lowSums.lanewise(VectorOperators.LSHL, ROW_BITS)
                        .add(IntVector.fromArray(INTS, sums, row))
                        .intoArray(sums, row);
                row += INT_LANES;
                lowSums.and(~ROW_MASK).add(IntVector.fromArray(INTS, sums, row)).intoArray(sums, row);
                row += HALF_GROUP_ROWS - INT_LANES;
                highSums.lanewise(VectorOperators.LSHL, ROW_BITS)
                        .add(IntVector.fromArray(INTS, sums, row))
                        .intoArray(sums, row);
                row += INT_LANES;
                highSums.and(~ROW_MASK)
                        .add(IntVector.fromArray(INTS, sums, row))
                        .intoArray(sums, row);
            }
        }
    }

    /** Adds {@code addend} to the sum of each row that is set in {@code words}. */
    static void addConstant(long[] words, int addend, int[] sums) {
        for (int row = 0; row < GROUP_ROWS * words.length; row += INT_LANES) {
            IntVector.fromArray(INTS, sums, row)
                    .add(addend << ROW_BITS, VectorMask.fromLong(INTS, words[row / GROUP_ROWS] >>> row))
                    .intoArray(sums, row);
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
            long selected = mask.getWord(group);
            if (selected == 0) {
                continue;
            }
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
            for (bits &= selected; bits != 0; bits &= bits - 1) {
                int row = group + Long.numberOfTrailingZeros(bits);
                candidates[count++] =
                        ImpactKernels.createCandidate(row, ImpactKernels.readDenseImpact(data, offset, row));
            }
        }
        return count;
    }

    /** Counts the rows that are in {@code mask} and whose sum reaches {@code cutoff}. */
    static int countCandidates(int[] sums, int startRow, int endRow, int cutoff, RowMask mask) {
        int count = 0;
        for (int group = startRow; group < endRow; group += GROUP_ROWS) {
            count += Long.bitCount(compareGroup(sums, group, cutoff) & mask.getWord(group));
        }
        return count;
    }

    /** Appends the rows that {@link #countCandidates} counts to {@code count} candidates, and returns the new count. */
    static int listCandidates(ScanBuffers buffers, int startRow, int endRow, int cutoff, RowMask mask, int count) {
        int[] sums = buffers.sums;
        int[] candidates = buffers.candidates;
        int[] groups = buffers.positions;
        int newCount = count;
        for (int i = 0, groupCount = listGroups(sums, startRow, endRow, cutoff, groups); i < groupCount; i++) {
            int group = groups[i];
            for (long bits = compareGroup(sums, group, cutoff) & mask.getWord(group); bits != 0; bits &= bits - 1) {
                int row = group + Long.numberOfTrailingZeros(bits);
                candidates[newCount++] = (sums[row] & ~ROW_MASK) | row;
            }
        }
        return newCount;
    }

    /** Lists the first row of each group in which some sum reaches {@code cutoff}, and returns their number. */
    private static int listGroups(int[] sums, int startRow, int endRow, int cutoff, int[] groups) {
        int count = 0;
        for (int group = startRow; group < endRow; group += GROUP_ROWS) {
            IntVector maxima = IntVector.zero(INTS);
            for (int lane = 0; lane < GROUP_ROWS; lane += 4 * INT_LANES) {
                maxima = maxima.max(IntVector.fromArray(INTS, sums, group + lane))
                        .max(IntVector.fromArray(INTS, sums, group + lane + INT_LANES))
                        .max(IntVector.fromArray(INTS, sums, group + lane + 2 * INT_LANES))
                        .max(IntVector.fromArray(INTS, sums, group + lane + 3 * INT_LANES));
            }
            groups[count] = group;
            count += (int) (-maxima.compare(GE, cutoff << ROW_BITS).toLong() >>> 63);
        }
        return count;
    }

    private static ShortVector createMultiplier(int[] weights, int index, int last, int droppedBits) {
        int weight = index <= last ? weights[index] : 0;
        return ShortVector.broadcast(SHORTS, (short) -(-weight >> droppedBits));
    }

    private static long compareGroup(int[] sums, int group, int cutoff) {
        long bits = 0;
        for (int lane = 0; lane < GROUP_ROWS; lane += INT_LANES) {
            bits |= IntVector.fromArray(INTS, sums, group + lane)
                            .compare(GE, cutoff << ROW_BITS)
                            .toLong()
                    << lane;
        }
        return bits;
    }
}
