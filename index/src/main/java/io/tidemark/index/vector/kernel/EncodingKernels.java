package io.tidemark.index.vector.kernel;

import static io.tidemark.index.vector.kernel.CodeScanKernels.AXIS_COUNT;
import static io.tidemark.index.vector.kernel.CodeScanKernels.SUBSPACE_COUNT;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/** Selects codebook entries, with one subspace in each lane. */
public final class EncodingKernels {
    public static final int CODE_BITS = 6;
    /** The fixed-point length of a chunk is about 2 to this power. */
    public static final int UNIT_BITS = 10;

    private static final VectorSpecies<Integer> INTS = VectorSpecies.of(int.class, CpuFeatures.SHAPE);

    private EncodingKernels() {}

    /**
     * Writes {@code loss << CODE_BITS | code} of each subspace's best entry to {@code choices}. With {@code dot} as the entry's dot product with the
     * subspace's part of {@code chunk}, the loss is {@code |entry|^2 - 2 * dot + deviationWeight * ((dot + offset) >> UNIT_BITS)^2}.
     *
     * @param chunk indexed [component][subspace]
     * @param codebook indexed [component][axis]
     */
    public static void selectEntries(int[] chunk, int[] codebook, int[] offsets, int deviationWeight, int[] choices) {
        for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace += INTS.length()) {
            IntVector component0 = IntVector.fromArray(INTS, chunk, subspace);
            IntVector component1 = IntVector.fromArray(INTS, chunk, SUBSPACE_COUNT + subspace);
            IntVector component2 = IntVector.fromArray(INTS, chunk, 2 * SUBSPACE_COUNT + subspace);
            IntVector component3 = IntVector.fromArray(INTS, chunk, 3 * SUBSPACE_COUNT + subspace);
            IntVector offset = IntVector.fromArray(INTS, offsets, subspace);
            IntVector best = IntVector.broadcast(INTS, Integer.MAX_VALUE);
            for (int axis = 0; axis < AXIS_COUNT; axis++) {
                int value0 = codebook[axis];
                int value1 = codebook[AXIS_COUNT + axis];
                int value2 = codebook[2 * AXIS_COUNT + axis];
                int value3 = codebook[3 * AXIS_COUNT + axis];
                IntVector signedDot = component0
                        .mul(value0)
                        .add(component1.mul(value1))
                        .add(component2.mul(value2))
                        .add(component3.mul(value3));
                IntVector dot = signedDot.abs();
                IntVector deviation = dot.add(offset).lanewise(ASHR, UNIT_BITS);
                IntVector loss = deviation
                        .mul(deviation)
                        .mul(deviationWeight)
                        .add(value0 * value0 + value1 * value1 + value2 * value2 + value3 * value3)
                        .sub(dot.add(dot));
                best = best.min(loss.lanewise(LSHL, CODE_BITS)
                        .or(signedDot.lanewise(ASHR, 31).and(AXIS_COUNT))
                        .or(axis));
            }
            best.intoArray(choices, subspace);
        }
    }
}
