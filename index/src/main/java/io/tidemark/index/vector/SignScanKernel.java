package io.tidemark.index.vector;

import static io.tidemark.index.vector.FloatTable.WORD_STRIDE_BYTES;
import static io.tidemark.index.vector.NativeMemory.ADDRESS_MASK;
import static io.tidemark.index.vector.NativeMemory.ALL;
import static io.tidemark.index.vector.QueryScorer.END_LEVEL;
import static io.tidemark.index.vector.QueryScorer.MIN_LEVEL;
import static io.tidemark.index.vector.SignQuantizer.PLANE_COUNT;
import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;
import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.XOR;

import io.tidemark.index.vector.SignQuantizer.QueryCode;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Computes the levels of float vectors from their sign codes. Each lane holds one row, so every width gives the same. */
final class SignScanKernel {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Float> FLOATS = INTS.withLanes(float.class);
    private static final int LANE_COUNT = INTS.length();
    private static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;

    private SignScanKernel() {}

    /** Removes the slots below {@code minimumLevel} from the buffer's selection, and sets its block levels. */
    static void scanBlocks(MemorySegment codes, QueryCode query, int minimumLevel, RowBuffer buffer) {
        BlockMasks selection = buffer.selection;
        long blockBytes = (query.planes().length / PLANE_COUNT + 1L) * WORD_STRIDE_BYTES;
        float minimum = minimumLevel == MIN_LEVEL ? Float.NEGATIVE_INFINITY : minimumLevel;
        float[] levels = buffer.scores;
        long address = selection.getAddress(codes, blockBytes);
        for (long blocks = selection.activeBlocks; blocks != 0; blocks &= blocks - 1) {
            int i = Long.numberOfTrailingZeros(blocks);
            long reachingMask = 0;
            for (int lane = 0; lane < BLOCK_ROW_COUNT; lane += LANE_COUNT) {
                if (((selection.masks[i] >>> lane) & (-1L >>> -LANE_COUNT)) != 0) {
                    long offset = address + i * blockBytes + (long) lane * Integer.BYTES;
                    reachingMask |= scanLanes(offset, query, minimum, levels, lane) << lane;
                }
            }
            selection.masks[i] &= reachingMask;
            for (long mask = selection.masks[i]; mask != 0; mask &= mask - 1) {
                int lane = Long.numberOfTrailingZeros(mask);
                buffer.setLevel(i * BLOCK_ROW_COUNT + lane, (byte)
                        Math.clamp((long) Math.floor(levels[lane]), MIN_LEVEL, END_LEVEL - 1));
            }
        }
    }

    /** Writes one vector of unrounded levels, and returns the mask of those that reach {@code minimum}. */
    private static long scanLanes(long firstOffset, QueryCode query, float minimum, float[] levels, int lane) {
        int[] planes = query.planes();
        IntVector distance0 = IntVector.zero(INTS);
        IntVector distance1 = distance0;
        IntVector distance2 = distance0;
        IntVector distance3 = distance0;
        long offset = firstOffset;
        for (int i = 0; i < planes.length; i += PLANE_COUNT, offset += WORD_STRIDE_BYTES) {
            IntVector signs = IntVector.fromMemorySegment(INTS, ALL, offset & ADDRESS_MASK, ORDER);
            distance0 = distance0.add(signs.lanewise(XOR, planes[i]).lanewise(BIT_COUNT));
            distance1 = distance1.add(signs.lanewise(XOR, planes[i + 1]).lanewise(BIT_COUNT));
            distance2 = distance2.add(signs.lanewise(XOR, planes[i + 2]).lanewise(BIT_COUNT));
            distance3 = distance3.add(signs.lanewise(XOR, planes[i + 3]).lanewise(BIT_COUNT));
        }
        IntVector distance = distance0
                .add(distance1.lanewise(LSHL, 1))
                .add(distance2.lanewise(LSHL, 2))
                .add(distance3.lanewise(LSHL, 3));
        FloatVector level = FloatVector.broadcast(FLOATS, query.centre())
                .sub(distance.convert(VectorOperators.I2F, 0))
                .mul(FloatVector.fromMemorySegment(FLOATS, ALL, offset & ADDRESS_MASK, ORDER))
                .mul(query.scale() * SignQuantizer.LEVEL_SCALE)
                .add(SignQuantizer.LEVEL_OFFSET);
        level.intoArray(levels, lane);
        return level.compare(VectorOperators.GE, minimum).toLong();
    }
}
