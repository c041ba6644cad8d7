package io.tidemark.index.vector;

import static io.tidemark.index.vector.ProductQuantizer.ENTRY_COUNT;
import static io.tidemark.index.vector.ProductQuantizer.SUBSPACE_COUNT;
import static io.tidemark.index.vector.VectorStorage.BLOCK_BYTES;
import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Finds the rows whose table sum reaches a minimum. Every vector width computes the same wrapping byte sums. */
final class CodeScanKernel {
    private static final VectorSpecies<Byte> BYTES =
            ByteVector.SPECIES_PREFERRED.length() > ENTRY_COUNT ? ByteVector.SPECIES_512 : ByteVector.SPECIES_PREFERRED;
    private static final int LANE_COUNT = BYTES.length();
    private static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;

    private CodeScanKernel() {}

    /** Clears the bits of the rows in {@code selection} whose sum is below {@code minimumSum}. */
    static void scanBlocks(MemorySegment codes, byte[] tables, byte minimumSum, BlockMasks selection) {
        if (LANE_COUNT == ENTRY_COUNT) {
            scanWithWholeTables(codes, tables, minimumSum, selection.blocks, selection.masks, selection.count);
        } else {
            for (int i = 0; i < selection.count; i++) {
                selection.masks[i] &= scanWithSplitTables(codes, selection.blocks[i], tables, minimumSum);
            }
        }
    }

    /**
     * Unrolled so that the 16 tables stay in registers; each lookup is one permute for 64 rows. Do not extract a method that
     * returns a vector: the compiler stops inlining at this size, and would allocate each result.
     */
    private static void scanWithWholeTables(
            MemorySegment codes, byte[] tables, byte minimumSum, int[] blocks, long[] masks, int blockCount) {
        ByteVector table0 = ByteVector.fromArray(BYTES, tables, 0 * ENTRY_COUNT);
        ByteVector table1 = ByteVector.fromArray(BYTES, tables, 1 * ENTRY_COUNT);
        ByteVector table2 = ByteVector.fromArray(BYTES, tables, 2 * ENTRY_COUNT);
        ByteVector table3 = ByteVector.fromArray(BYTES, tables, 3 * ENTRY_COUNT);
        ByteVector table4 = ByteVector.fromArray(BYTES, tables, 4 * ENTRY_COUNT);
        ByteVector table5 = ByteVector.fromArray(BYTES, tables, 5 * ENTRY_COUNT);
        ByteVector table6 = ByteVector.fromArray(BYTES, tables, 6 * ENTRY_COUNT);
        ByteVector table7 = ByteVector.fromArray(BYTES, tables, 7 * ENTRY_COUNT);
        ByteVector table8 = ByteVector.fromArray(BYTES, tables, 8 * ENTRY_COUNT);
        ByteVector table9 = ByteVector.fromArray(BYTES, tables, 9 * ENTRY_COUNT);
        ByteVector table10 = ByteVector.fromArray(BYTES, tables, 10 * ENTRY_COUNT);
        ByteVector table11 = ByteVector.fromArray(BYTES, tables, 11 * ENTRY_COUNT);
        ByteVector table12 = ByteVector.fromArray(BYTES, tables, 12 * ENTRY_COUNT);
        ByteVector table13 = ByteVector.fromArray(BYTES, tables, 13 * ENTRY_COUNT);
        ByteVector table14 = ByteVector.fromArray(BYTES, tables, 14 * ENTRY_COUNT);
        ByteVector table15 = ByteVector.fromArray(BYTES, tables, 15 * ENTRY_COUNT);
        for (int i = 0; i < blockCount; i++) {
            // A slice for the block would save bounds checks, but the compiler allocates it.
            long offset = (long) blocks[i] * BLOCK_BYTES;
            ByteVector sum0 = ByteVector.fromMemorySegment(BYTES, codes, offset, ORDER)
                    .selectFrom(table0)
                    .add(ByteVector.fromMemorySegment(BYTES, codes, offset + 64, ORDER)
                            .selectFrom(table1))
                    .add(ByteVector.fromMemorySegment(BYTES, codes, offset + 128, ORDER)
                            .selectFrom(table2))
                    .add(ByteVector.fromMemorySegment(BYTES, codes, offset + 192, ORDER)
                            .selectFrom(table3));
            ByteVector sum1 = ByteVector.fromMemorySegment(BYTES, codes, offset + 256, ORDER)
                    .selectFrom(table4)
                    .add(ByteVector.fromMemorySegment(BYTES, codes, offset + 320, ORDER)
                            .selectFrom(table5))
                    .add(ByteVector.fromMemorySegment(BYTES, codes, offset + 384, ORDER)
                            .selectFrom(table6))
                    .add(ByteVector.fromMemorySegment(BYTES, codes, offset + 448, ORDER)
                            .selectFrom(table7));
            ByteVector sum2 = ByteVector.fromMemorySegment(BYTES, codes, offset + 512, ORDER)
                    .selectFrom(table8)
                    .add(ByteVector.fromMemorySegment(BYTES, codes, offset + 576, ORDER)
                            .selectFrom(table9))
                    .add(ByteVector.fromMemorySegment(BYTES, codes, offset + 640, ORDER)
                            .selectFrom(table10))
                    .add(ByteVector.fromMemorySegment(BYTES, codes, offset + 704, ORDER)
                            .selectFrom(table11));
            ByteVector sum3 = ByteVector.fromMemorySegment(BYTES, codes, offset + 768, ORDER)
                    .selectFrom(table12)
                    .add(ByteVector.fromMemorySegment(BYTES, codes, offset + 832, ORDER)
                            .selectFrom(table13))
                    .add(ByteVector.fromMemorySegment(BYTES, codes, offset + 896, ORDER)
                            .selectFrom(table14))
                    .add(ByteVector.fromMemorySegment(BYTES, codes, offset + 960, ORDER)
                            .selectFrom(table15));
            masks[i] &= sum0.add(sum1)
                    .add(sum2.add(sum3))
                    .compare(VectorOperators.GE, minimumSum)
                    .toLong();
        }
    }

    /** Looks a code up in each register-sized part of its table, and keeps the result from the part that holds it. */
    private static long scanWithSplitTables(MemorySegment codes, int block, byte[] tables, byte minimumSum) {
        long mask = 0;
        for (int lane = 0; lane < BLOCK_ROW_COUNT; lane += LANE_COUNT) {
            ByteVector sum = ByteVector.zero(BYTES);
            for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
                ByteVector entries = ByteVector.fromMemorySegment(
                        BYTES, codes, (long) block * BLOCK_BYTES + (subspace * BLOCK_ROW_COUNT + lane), ORDER);
                int tableOffset = subspace * ENTRY_COUNT;
                ByteVector values = entries.selectFrom(ByteVector.fromArray(BYTES, tables, tableOffset));
                for (int entry = LANE_COUNT; entry < ENTRY_COUNT; entry += LANE_COUNT) {
                    values = values.blend(
                            entries.selectFrom(ByteVector.fromArray(BYTES, tables, tableOffset + entry)),
                            entries.compare(VectorOperators.GT, (byte) (entry - 1)));
                }
                sum = sum.add(values);
            }
            mask |= sum.compare(VectorOperators.GE, minimumSum).toLong() << lane;
        }
        return mask;
    }
}
