package io.tidemark.index.vector.kernel;

import static io.tidemark.index.vector.kernel.NativeMemory.ADDRESS_MASK;
import static io.tidemark.index.vector.kernel.NativeMemory.ALL;
import java.nio.ByteOrder;
import jdk.incubator.vector.LongVector;
import io.tidemark.index.memory.Prefetcher;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;
import static jdk.incubator.vector.VectorOperators.XOR;

/**
 * Bit-sliced arithmetic. A <em>plane</em> holds one bit of many rows, so one logical operation processes a <em>stripe</em> of as many
 * rows as a vector has bits. A <em>sum buffer</em> holds a binary number for each row of up to {@link #MAX_STRIPE_COUNT} stripes, as
 * one plane for each bit, least significant first.
 */
public final class PlaneKernels {
    /** The rows of one cache line of a plane. */
    public static final int BLOCK_SLOT_COUNT = 512;

    private static final VectorSpecies<Long> LONGS = VectorSpecies.of(
            long.class,
            VectorShape.forBitSize(Math.clamp(Integer.highestOneBit(LongVector.SPECIES_PREFERRED.vectorBitSize()), 128, BLOCK_SLOT_COUNT)));

    public static final int STRIPE_SLOT_COUNT = LONGS.vectorBitSize();
    public static final int STRIPE_WORD_COUNT = LONGS.length();
    public static final int MAX_STRIPE_COUNT = Long.SIZE;
    /** The distance between the planes of a sum buffer. The extra line puts them in different cache sets. */
    public static final int SUM_PLANE_BYTES = MAX_STRIPE_COUNT * LONGS.vectorByteSize() + Prefetcher.LINE_BYTES;

    /** {@link #sumPlanes} has 24 inputs of weight 1, then 32 of weight 2, 24 of weight 4 and 8 of weight 8. */
    public static final int INPUT_COUNT = 88;

    public static final int WEIGHT_2_START = 24;
    public static final int WEIGHT_4_START = 56;
    public static final int WEIGHT_8_START = 80;
    public static final int SUM_BIT_COUNT = 8;

    private static final int STRIPE_BYTES = LONGS.vectorByteSize();
    private static final int BLOCK_STRIPE_SHIFT = Integer.numberOfTrailingZeros(BLOCK_SLOT_COUNT / STRIPE_SLOT_COUNT);
    private static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;

    private PlaneKernels() {}

    /**
     * Writes the weighted sum of {@link #INPUT_COUNT} planes, for each stripe in the bit set {@code stripes}, to consecutive stripes of a
     * sum buffer. Every odd input is complemented.
     *
     * <p>Each group of three statements is a full adder of a counter bit, a true input and a complemented input. It leaves the counter bit
     * complemented, and the next adder on that bit restores it and yields a complemented carry, so that signs cost no operation.
     *
     * @param planeOffsets the offset of each input in a block
     */
    public static void sumPlanes(long blockAddress, long blockBytes, long stripes, char[] planeOffsets, long sumAddress) {
        LongVector zero = LongVector.zero(LONGS);
        long stripeOutput = sumAddress;
        for (long remaining = stripes; remaining != 0; remaining &= remaining - 1, stripeOutput += STRIPE_BYTES) {
            int stripe = Long.numberOfTrailingZeros(remaining);
            int lineOffset = (stripe * STRIPE_BYTES) & (Prefetcher.LINE_BYTES - 1);
            long input = (blockAddress + (stripe >> BLOCK_STRIPE_SHIFT) * blockBytes + lineOffset) & ADDRESS_MASK;
            long output = stripeOutput;
            LongVector ones = zero;
            LongVector twos = zero;
            LongVector fours = zero;
            LongVector eights = zero;
            LongVector sixteens = zero;
            LongVector thirtyTwos = zero;
            for (int i = 0; i < INPUT_COUNT; i += 8) {
                if (i == WEIGHT_2_START || i == WEIGHT_4_START || i == WEIGHT_8_START) {
                    // The lowest bit is final, and halving the counter doubles the weight of later inputs.
                    ones.intoMemorySegment(ALL, output & ADDRESS_MASK, ORDER);
                    output += SUM_PLANE_BYTES;
                    ones = twos;
                    twos = fours;
                    fours = eights;
                    eights = sixteens;
                    sixteens = thirtyTwos;
                    thirtyTwos = zero;
                }
                LongVector positive = LongVector.fromMemorySegment(LONGS, ALL, input + planeOffsets[i], ORDER);
                LongVector negative = LongVector.fromMemorySegment(LONGS, ALL, input + planeOffsets[i + 1], ORDER);
                LongVector equal = positive.lanewise(XOR, negative);
                LongVector positiveTwo = ones.bitwiseBlend(positive, equal);
                ones = ones.lanewise(XOR, equal);

                positive = LongVector.fromMemorySegment(LONGS, ALL, input + planeOffsets[i + 2], ORDER);
                negative = LongVector.fromMemorySegment(LONGS, ALL, input + planeOffsets[i + 3], ORDER);
                equal = positive.lanewise(XOR, negative);
                LongVector negativeTwo = ones.bitwiseBlend(negative, equal);
                ones = ones.lanewise(XOR, equal);

                equal = positiveTwo.lanewise(XOR, negativeTwo);
                LongVector positiveFour = twos.bitwiseBlend(positiveTwo, equal);
                twos = twos.lanewise(XOR, equal);

                positive = LongVector.fromMemorySegment(LONGS, ALL, input + planeOffsets[i + 4], ORDER);
                negative = LongVector.fromMemorySegment(LONGS, ALL, input + planeOffsets[i + 5], ORDER);
                equal = positive.lanewise(XOR, negative);
                positiveTwo = ones.bitwiseBlend(positive, equal);
                ones = ones.lanewise(XOR, equal);

                positive = LongVector.fromMemorySegment(LONGS, ALL, input + planeOffsets[i + 6], ORDER);
                negative = LongVector.fromMemorySegment(LONGS, ALL, input + planeOffsets[i + 7], ORDER);
                equal = positive.lanewise(XOR, negative);
                negativeTwo = ones.bitwiseBlend(negative, equal);
                ones = ones.lanewise(XOR, equal);

                equal = positiveTwo.lanewise(XOR, negativeTwo);
                LongVector negativeFour = twos.bitwiseBlend(negativeTwo, equal);
                twos = twos.lanewise(XOR, equal);

                equal = positiveFour.lanewise(XOR, negativeFour);
                LongVector eight = fours.bitwiseBlend(positiveFour, equal);
                fours = fours.lanewise(XOR, equal).not();

                LongVector sixteen = eights.and(eight);
                eights = eights.lanewise(XOR, eight);
                thirtyTwos = thirtyTwos.or(sixteens.and(sixteen));
                sixteens = sixteens.lanewise(XOR, sixteen);
            }
            output &= ADDRESS_MASK;
            ones.intoMemorySegment(ALL, output, ORDER);
            twos.intoMemorySegment(ALL, output + SUM_PLANE_BYTES, ORDER);
            fours.intoMemorySegment(ALL, output + 2L * SUM_PLANE_BYTES, ORDER);
            eights.intoMemorySegment(ALL, output + 3L * SUM_PLANE_BYTES, ORDER);
            sixteens.intoMemorySegment(ALL, output + 4L * SUM_PLANE_BYTES, ORDER);
        }
    }

    /** Adds the low {@code bitCount} planes of one sum buffer to those of another, whose content is first ANDed with {@code totalMask}. */
    public static void addSums(long addendAddress, long totalAddress, long totalMask, int bitCount, int stripeCount) {
        LongVector zero = LongVector.zero(LONGS);
        LongVector mask = LongVector.broadcast(LONGS, totalMask);
        for (int stripe = 0; stripe < stripeCount; stripe++) {
            LongVector carry = zero;
            for (int bit = 0; bit < bitCount; bit++) {
                long offset = (long) stripe * STRIPE_BYTES + (long) bit * SUM_PLANE_BYTES;
                long address = (totalAddress + offset) & ADDRESS_MASK;
                LongVector total = LongVector.fromMemorySegment(LONGS, ALL, address, ORDER).and(mask);
                LongVector different = total.lanewise(XOR,
                        LongVector.fromMemorySegment(LONGS, ALL, (addendAddress + offset) & ADDRESS_MASK, ORDER));
                different.lanewise(XOR, carry).intoMemorySegment(ALL, address, ORDER);
                carry = total.bitwiseBlend(carry, different);
            }
        }
    }

    /**
     * Compares {@link #SUM_BIT_COUNT} planes of a sum buffer with {@code minimum}, and sets a bit of {@code words} for each row that is
     * at least as large.
     */
    public static void compareSums(long sumAddress, int minimum, int stripeCount, long[] words) {
        // The carry out of sum + ~minimum + 1.
        long complement = ~minimum;
        LongVector bit0 = LongVector.broadcast(LONGS, complement << 63 >> 63);
        LongVector bit1 = LongVector.broadcast(LONGS, complement << 62 >> 63);
        LongVector bit2 = LongVector.broadcast(LONGS, complement << 61 >> 63);
        LongVector bit3 = LongVector.broadcast(LONGS, complement << 60 >> 63);
        LongVector bit4 = LongVector.broadcast(LONGS, complement << 59 >> 63);
        LongVector bit5 = LongVector.broadcast(LONGS, complement << 58 >> 63);
        LongVector bit6 = LongVector.broadcast(LONGS, complement << 57 >> 63);
        LongVector bit7 = LongVector.broadcast(LONGS, complement << 56 >> 63);
        for (int stripe = 0; stripe < stripeCount; stripe++) {
            long address = (sumAddress + (long) stripe * STRIPE_BYTES) & ADDRESS_MASK;
            LongVector carry = LongVector.fromMemorySegment(LONGS, ALL, address, ORDER).or(bit0);
            LongVector plane = LongVector.fromMemorySegment(LONGS, ALL, address + SUM_PLANE_BYTES, ORDER);
            carry = plane.or(bit1).and(carry).or(plane.and(bit1));
            plane = LongVector.fromMemorySegment(LONGS, ALL, address + 2L * SUM_PLANE_BYTES, ORDER);
            carry = plane.or(bit2).and(carry).or(plane.and(bit2));
            plane = LongVector.fromMemorySegment(LONGS, ALL, address + 3L * SUM_PLANE_BYTES, ORDER);
            carry = plane.or(bit3).and(carry).or(plane.and(bit3));
            plane = LongVector.fromMemorySegment(LONGS, ALL, address + 4L * SUM_PLANE_BYTES, ORDER);
            carry = plane.or(bit4).and(carry).or(plane.and(bit4));
            plane = LongVector.fromMemorySegment(LONGS, ALL, address + 5L * SUM_PLANE_BYTES, ORDER);
            carry = plane.or(bit5).and(carry).or(plane.and(bit5));
            plane = LongVector.fromMemorySegment(LONGS, ALL, address + 6L * SUM_PLANE_BYTES, ORDER);
            carry = plane.or(bit6).and(carry).or(plane.and(bit6));
            plane = LongVector.fromMemorySegment(LONGS, ALL, address + 7L * SUM_PLANE_BYTES, ORDER);
            carry = plane.or(bit7).and(carry).or(plane.and(bit7));
            carry.intoArray(words, stripe * STRIPE_WORD_COUNT);
        }
    }
}
