package io.tidemark.index;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Seeded inputs for the tests that compare a SIMD kernel with its scalar definition. {@code VectorWidthTest} repeats them at other widths. */
public abstract class KernelTestBase {
    protected static final int TRIAL_COUNT = 200;

    protected final Random random = new Random(1);

    /** Returns a value in the inclusive range; each bound has a chance of at least 1 in 8. */
    protected int drawInteger(int minimum, int maximum) {
        return switch (random.nextInt(8)) {
            case 0 -> minimum;
            case 1 -> maximum;
            default -> random.nextInt(minimum, maximum + 1);
        };
    }

    protected int[] drawIntegers(int count, int minimum, int maximum) {
        return IntStream.range(0, count).map(_ -> drawInteger(minimum, maximum)).toArray();
    }

    protected byte[] drawBytes(int count, int minimum, int maximum) {
        byte[] values = new byte[count];
        for (int i = 0; i < count; i++) {
            values[i] = (byte) drawInteger(minimum, maximum);
        }
        return values;
    }

    protected short[] drawShorts(int count, int minimum, int maximum) {
        short[] values = new short[count];
        for (int i = 0; i < count; i++) {
            values[i] = (short) drawInteger(minimum, maximum);
        }
        return values;
    }

    /** The memory is never freed, because a kernel holds only its address. */
    protected static MemorySegment copyToNative(MemorySegment source) {
        return Arena.global().allocate(source.byteSize(), Long.BYTES).copyFrom(source);
    }

    protected static long copyToAddress(byte[] values) {
        return Arena.global().allocateFrom(ValueLayout.JAVA_BYTE, values).address();
    }

    protected static long[] createBitmap(int bitCount, IntPredicate isSet) {
        long[] words = new long[Math.ceilDiv(bitCount, Long.SIZE)];
        IntStream.range(0, bitCount).filter(isSet).forEach(bit -> words[bit / Long.SIZE] |= 1L << bit);
        return words;
    }

    protected static boolean hasBit(long[] words, int bit) {
        return ((words[bit / Long.SIZE] >>> bit) & 1) != 0;
    }
}
