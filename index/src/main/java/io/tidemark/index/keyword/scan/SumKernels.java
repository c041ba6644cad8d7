package io.tidemark.index.keyword.scan;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.index.keyword.postings.UncheckedMemory;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Adds tiers to a 15-bit sum for each row of a range, and drains the sums. The array has one of two layouts:
 *
 * <ul>
 *   <li><i>Sparse</i>, for few postings. An int has a row's sum in its high half. Whole postings are added, so their offsets can each
 *       carry 1 into the sum.
 *   <li><i>Packed</i>, for visiting all rows with SIMD. An int has two rows' sums. Adding to it takes half as long as adding to
 *       a short. A {@code startRow} or {@code endRow} is a multiple of 64.
 * </ul>
 *
 * Masking an index with the array's length removes its bounds check.
 */
final class SumKernels {
    private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_PREFERRED.length() > Integer.SIZE
            ? ShortVector.SPECIES_512
            : ShortVector.SPECIES_PREFERRED;

    static final int LANES = SHORTS.length();

    private static final VectorSpecies<Integer> INTS = SHORTS.withLanes(int.class);
    private static final VectorSpecies<Byte> BYTES =
            VectorSpecies.of(byte.class, VectorShape.forBitSize(Byte.SIZE * LANES));

    /** With 32 lanes the CPU has mask registers. Otherwise testing a bit in each lane is faster than building a mask. */
    private static final boolean HAS_MASK_REGISTERS = LANES == Integer.SIZE;

    /** AVX2, AVX-512 and SVE compress lanes in hardware; with 128-bit vectors it is a slow library loop. */
    private static final boolean HAS_COMPRESS = INTS.vectorBitSize() >= 256;

    private static final short[] LANE_BITS = new short[LANES];

    static {
        for (int lane = 0; lane < LANES; lane++) {
            LANE_BITS[lane] = (short) (1 << lane);
        }
    }

    private SumKernels() {}

    static void addSparse(int[] postings, int count, int[] sums) {
        for (int i = 0; i < count; i++) {
            int posting = postings[i];
            sums[posting & (sums.length - 1)] += posting;
        }
    }

    /** Moves the sums to the {@code count} postings that were added: each row's first posting gets its sum, and the others 0. */
    static void drainSparse(int[] postings, int count, int[] sums) {
        for (int i = 0; i < count; i++) {
            int row = postings[i] & (sums.length - 1);
            postings[i] = (sums[row] & ~Character.MAX_VALUE) | row;
            sums[row] = 0;
        }
    }

    /**
     * Retains the postings in [start, end) that reach a positive {@code cutoff}, and returns their new end. It writes
     * padding.
     */
    static int retainSums(int[] postings, int start, int end, int cutoff) {
        IntVector.zero(INTS).intoArray(postings, end);
        int newEnd = start;
        for (int i = start; i < end; i += INTS.length()) {
            IntVector group = IntVector.fromArray(INTS, postings, i);
            VectorMask<Integer> retained = group.compare(VectorOperators.GE, cutoff << Character.SIZE);
            if (HAS_COMPRESS) {
                group.compress(retained).intoArray(postings, newEnd);
                newEnd += retained.trueCount();
            } else {
                for (long lanes = retained.toLong(); lanes != 0; lanes &= lanes - 1) {
                    postings[newEnd++] = postings[i + Long.numberOfTrailingZeros(lanes)];
                }
            }
        }
        return newEnd;
    }

    /** Replaces each posting with its index in packed sums, and writes what it adds there to {@code addends}. */
    static void splitPostings(int[] postings, int count, int[] addends) {
        for (int i = 0; i < count; i += INTS.length()) {
            IntVector group = IntVector.fromArray(INTS, postings, i);
            group.lanewise(VectorOperators.LSHR, Character.SIZE)
                    .lanewise(VectorOperators.LSHL, group.lanewise(VectorOperators.LSHL, 4))
                    .intoArray(addends, i);
            group.and(Character.MAX_VALUE).lanewise(VectorOperators.LSHR, 1).intoArray(postings, i);
        }
    }

    static void addPacked(int[] indexes, int[] addends, int count, int[] sums) {
        for (int i = 0; i < count; i++) {
            int addend = addends[i];
            sums[indexes[i] & (sums.length - 1)] += addend;
        }
    }

    static void addBitmap(long address, int startRow, int endRow, int weight, int[] sums) {
        ShortVector weights = ShortVector.broadcast(SHORTS, (short) weight);
        ShortVector laneBits = ShortVector.fromArray(SHORTS, LANE_BITS, 0);
        for (int i = startRow / 2; i < endRow / 2; i += INTS.length()) {
            int bits = UncheckedMemory.readInt(address + (i >>> 2));
            ShortVector previous = IntVector.fromArray(INTS, sums, i).reinterpretAsShorts();
            if (HAS_MASK_REGISTERS) {
                previous.add(weights, VectorMask.fromLong(SHORTS, bits))
                        .reinterpretAsInts()
                        .intoArray(sums, i);
            } else {
                previous.add(laneBits.and((short) bits).eq(laneBits).toVector().lanewise(VectorOperators.AND, weights))
                        .reinterpretAsInts()
                        .intoArray(sums, i);
            }
        }
    }

    /** Adds a concave, piecewise linear function of each frequency: see {@link GainCurve}. */
    static void addColumn(long address, int startRow, int endRow, GainCurve curve, int[] sums) {
        short factor1 = (short) curve.factor1();
        short factor2 = (short) curve.factor2();
        short factor4 = (short) curve.factor4();
        short lastFactor = (short) curve.lastFactor();
        short lastFrequency = (short) curve.lastFrequency();
        short maximum = (short) curve.maximum();
        for (int i = startRow / 2; i < endRow / 2; i += INTS.length()) {
            ShortVector frequencies = (ShortVector) ByteVector.fromMemorySegment(
                            BYTES, UncheckedMemory.ALL, UncheckedMemory.toOffset(address + 2L * i), LITTLE_ENDIAN)
                    .convertShape(VectorOperators.B2S, SHORTS, 0);
            frequencies
                    .min((short) 1)
                    .mul(factor1)
                    .add(frequencies.min((short) 2).mul(factor2))
                    .add(frequencies.min((short) 4).mul(factor4))
                    .add(frequencies.min(lastFrequency).mul(lastFactor))
                    .min(maximum)
                    .reinterpretAsInts()
                    .add(IntVector.fromArray(INTS, sums, i))
                    .intoArray(sums, i);
        }
    }

    /** Sets bit {@code g} of the result if a sum reaches {@code cutoff} in the g-th of at most 64 groups of 64 rows. */
    static long findGroups(int[] sums, int startRow, int groupCount, int cutoff) {
        long groups = 0;
        for (int group = 0; group < groupCount; group++) {
            int start = startRow / 2 + Integer.SIZE * group;
            // C2 can box a vector that is carried from one iteration to the next.
            long lanes = 0;
            for (int i = 0; i < Integer.SIZE; i += INTS.length()) {
                lanes |= IntVector.fromArray(INTS, sums, start + i)
                        .reinterpretAsShorts()
                        .compare(VectorOperators.GE, (short) cutoff)
                        .toLong();
            }
            groups |= (-lanes >>> 63) << group;
        }
        return groups;
    }

    /**
     * Appends the rows of {@code groups} that reach {@code cutoff} and are in their group's mask to {@code count} candidates.
     * Returns the new count.
     */
    static int listCandidates(
            int[] sums, int startRow, long groups, long[] masks, int cutoff, int[] candidates, int count) {
        int newCount = count;
        for (long remaining = groups; remaining != 0; remaining &= remaining - 1) {
            int group = Long.numberOfTrailingZeros(remaining);
            int firstRow = startRow + Long.SIZE * group;
            long bits = 0;
            for (int i = 0; i < Integer.SIZE; i += INTS.length()) {
                bits |= IntVector.fromArray(INTS, sums, firstRow / 2 + i)
                                .reinterpretAsShorts()
                                .compare(VectorOperators.GE, (short) cutoff)
                                .toLong()
                        << (2 * i);
            }
            for (bits &= masks[group]; bits != 0; bits &= bits - 1) {
                int row = firstRow + Long.numberOfTrailingZeros(bits);
                candidates[newCount++] = (sums[row >>> 1] >>> (Character.SIZE * row) << Character.SIZE) | row;
            }
        }
        return newCount;
    }

    static void clearPacked(int[] sums, int startRow, int endRow) {
        for (int i = startRow / 2; i < endRow / 2; i += INTS.length()) {
            IntVector.zero(INTS).intoArray(sums, i);
        }
    }
}
