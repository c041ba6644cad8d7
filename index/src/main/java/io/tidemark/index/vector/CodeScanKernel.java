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

    /** Writes one row mask for each of {@code blockCount} blocks, from {@code masks[maskOffset]} on. */
    static void scanBlocks(
            MemorySegment codes,
            int firstBlock,
            int blockCount,
            byte[] tables,
            byte minimumSum,
            long[] masks,
            int maskOffset) {
        if (LANE_COUNT == ENTRY_COUNT) {
            scanWithWholeTables(codes, firstBlock, blockCount, tables, minimumSum, masks, maskOffset);
        } else {
            for (int i = 0; i < blockCount; i++) {
                masks[maskOffset + i] = scanWithSplitTables(codes, firstBlock + i, tables, minimumSum);
            }
        }
    }

    /** Unrolled so that the 16 tables stay in registers; each lookup is one permute for 64 rows. Do not extract a method that returns a vector: the compiler stops inlining at this size, and would allocate each result. */
    private static void scanWithWholeTables(
            MemorySegment codes,
            int firstBlock,
            int blockCount,
            byte[] tables,
            byte minimumSum,
            long[] masks,
            int maskOffset) {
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
            MemorySegment block = codes.asSlice((long) (firstBlock + i) * BLOCK_BYTES, BLOCK_BYTES);
            ByteVector sum = ByteVector.fromMemorySegment(BYTES, block, 0, ORDER)
                    .selectFrom(table0)
                    .add(ByteVector.fromMemorySegment(BYTES, block, 64, ORDER).selectFrom(table1))
                    .add(ByteVector.fromMemorySegment(BYTES, block, 128, ORDER).selectFrom(table2))
                    .add(ByteVector.fromMemorySegment(BYTES, block, 192, ORDER).selectFrom(table3))
                    .add(ByteVector.fromMemorySegment(BYTES, block, 256, ORDER).selectFrom(table4))
                    .add(ByteVector.fromMemorySegment(BYTES, block, 320, ORDER).selectFrom(table5))
                    .add(ByteVector.fromMemorySegment(BYTES, block, 384, ORDER).selectFrom(table6))
                    .add(ByteVector.fromMemorySegment(BYTES, block, 448, ORDER).selectFrom(table7))
                    .add(ByteVector.fromMemorySegment(BYTES, block, 512, ORDER).selectFrom(table8))
                    .add(ByteVector.fromMemorySegment(BYTES, block, 576, ORDER).selectFrom(table9))
                    .add(ByteVector.fromMemorySegment(BYTES, block, 640, ORDER).selectFrom(table10))
                    .add(ByteVector.fromMemorySegment(BYTES, block, 704, ORDER).selectFrom(table11))
                    .add(ByteVector.fromMemorySegment(BYTES, block, 768, ORDER).selectFrom(table12))
                    .add(ByteVector.fromMemorySegment(BYTES, block, 832, ORDER).selectFrom(table13))
                    .add(ByteVector.fromMemorySegment(BYTES, block, 896, ORDER).selectFrom(table14))
                    .add(ByteVector.fromMemorySegment(BYTES, block, 960, ORDER).selectFrom(table15));
            masks[maskOffset + i] = sum.compare(VectorOperators.GE, minimumSum).toLong();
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
