package io.tidemark.index.vector.kernel;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Converts a range test on an array to a bitmap. */
public final class SelectionKernels {
    private static final VectorSpecies<Byte> BYTES = VectorSpecies.of(byte.class, CpuFeatures.SHAPE);
    private static final VectorSpecies<Short> SHORTS = VectorSpecies.of(short.class, CpuFeatures.SHAPE);
    private static final VectorSpecies<Integer> INTS = VectorSpecies.of(int.class, CpuFeatures.SHAPE);

    private SelectionKernels() {}

    /** Sets the first {@code wordCount} words to the bits of the {@code values} in [minimum, maximum]. */
    public static void selectBytes(byte[] values, byte minimum, byte maximum, long[] words, int wordCount) {
        for (int word = 0; word < wordCount; word++) {
            long excluded = 0;
            for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
                ByteVector lanes = ByteVector.fromArray(BYTES, values, word * Long.SIZE + lane);
                excluded |= lanes.lt(minimum)
                                .or(lanes.compare(VectorOperators.GT, maximum))
                                .toLong()
                        << lane;
            }
            words[word] = ~excluded;
        }
    }

    /** Returns a bit for each of the 64 indexes from {@code start} at which {@code dot * abs(dot) > factor * squaredNorm} in float32. */
    public static long selectProducts(int[] dots, int[] squaredNorms, int start, float factor) {
        long selection = 0;
        for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
            FloatVector products =
                    (FloatVector) IntVector.fromArray(INTS, dots, start + lane).convert(VectorOperators.I2F, 0);
            FloatVector norms = (FloatVector)
                    IntVector.fromArray(INTS, squaredNorms, start + lane).convert(VectorOperators.I2F, 0);
            selection |= norms.mul(factor).lt(products.mul(products.abs())).toLong() << lane;
        }
        return selection;
    }

    /** Sets {@code words} to the bits of the {@code values} in [minimum, maximum]. */
    public static void selectShorts(short[] values, short minimum, short maximum, long[] words) {
        for (int word = 0; word < words.length; word++) {
            long excluded = 0;
            for (int lane = 0; lane < Long.SIZE; lane += SHORTS.length()) {
                ShortVector lanes = ShortVector.fromArray(SHORTS, values, word * Long.SIZE + lane);
                excluded |= lanes.lt(minimum)
                                .or(lanes.compare(VectorOperators.GT, maximum))
                                .toLong()
                        << lane;
            }
            words[word] = ~excluded;
        }
    }
}
