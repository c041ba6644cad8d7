package io.tidemark.index.vector;

import static io.tidemark.index.vector.NativeMemory.ADDRESS_MASK;
import static io.tidemark.index.vector.NativeMemory.ALL;
import static io.tidemark.index.vector.ProductQuantizer.ENTRY_COUNT;
import static io.tidemark.index.vector.ProductQuantizer.SUBSPACE_COUNT;
import static io.tidemark.index.vector.VectorStorage.BLOCK_BYTES;
import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Computes the levels of embeddings: wrapping byte sums of table entries, the same at every vector width. */
final class CodeScanKernel {
    static final VectorSpecies<Byte> BYTES =
            ByteVector.SPECIES_PREFERRED.length() > ENTRY_COUNT ? ByteVector.SPECIES_512 : ByteVector.SPECIES_PREFERRED;
    private static final int LANE_COUNT = BYTES.length();
    private static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;

    private CodeScanKernel() {}

    /** Removes the slots below {@code minimumLevel} from the buffer's selection, and sets its block levels. */
    static void scanBlocks(MemorySegment codes, byte[] tables, byte minimumLevel, RowBuffer buffer) {
        BlockMasks selection = buffer.selection;
        long address = selection.getAddress(codes, BLOCK_BYTES);
        if (LANE_COUNT == ENTRY_COUNT) {
            selection.activeBlocks = scanWithWholeTables(
                    address, tables, minimumLevel, selection.activeBlocks, selection.masks, buffer.blockLevels);
        } else {
            for (long blocks = selection.activeBlocks; blocks != 0; blocks &= blocks - 1) {
                int i = Long.numberOfTrailingZeros(blocks);
                selection.masks[i] &= scanWithSplitTables(
                        address + (long) i * BLOCK_BYTES,
                        tables,
                        minimumLevel,
                        buffer.blockLevels,
                        i * BLOCK_ROW_COUNT);
            }
        }
    }

    /**
     * Unrolled so that the 16 tables stay in registers; each lookup is one permute for 64 rows. Call no other
     * method here: the compiler stops inlining at this size, and would spill every table or allocate a vector.
     */
    private static long scanWithWholeTables(
            long address, byte[] tables, byte minimumLevel, long activeBlocks, long[] masks, byte[] levels) {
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
        long keptBlocks = 0;
        for (long blocks = activeBlocks; blocks != 0; blocks &= blocks - 1) {
            int i = Long.numberOfTrailingZeros(blocks);
            long offset = (address + (long) i * BLOCK_BYTES) & ADDRESS_MASK;
            ByteVector sum0 = ByteVector.fromMemorySegment(BYTES, ALL, offset, ORDER)
                    .selectFrom(table0)
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, offset + 64, ORDER)
                            .selectFrom(table1))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, offset + 128, ORDER)
                            .selectFrom(table2))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, offset + 192, ORDER)
                            .selectFrom(table3));
            ByteVector sum1 = ByteVector.fromMemorySegment(BYTES, ALL, offset + 256, ORDER)
                    .selectFrom(table4)
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, offset + 320, ORDER)
                            .selectFrom(table5))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, offset + 384, ORDER)
                            .selectFrom(table6))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, offset + 448, ORDER)
                            .selectFrom(table7));
            ByteVector sum2 = ByteVector.fromMemorySegment(BYTES, ALL, offset + 512, ORDER)
                    .selectFrom(table8)
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, offset + 576, ORDER)
                            .selectFrom(table9))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, offset + 640, ORDER)
                            .selectFrom(table10))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, offset + 704, ORDER)
                            .selectFrom(table11));
            ByteVector sum3 = ByteVector.fromMemorySegment(BYTES, ALL, offset + 768, ORDER)
                    .selectFrom(table12)
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, offset + 832, ORDER)
                            .selectFrom(table13))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, offset + 896, ORDER)
                            .selectFrom(table14))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, offset + 960, ORDER)
                            .selectFrom(table15));
            ByteVector sum = sum0.add(sum1).add(sum2.add(sum3));
            long mask = masks[i] & sum.compare(VectorOperators.GE, minimumLevel).toLong();
            sum.intoArray(levels, i * BLOCK_ROW_COUNT);
            masks[i] = mask;
            keptBlocks |= ((mask | -mask) >>> 63) << i;
        }
        return keptBlocks;
    }

    /** Looks a code up in each register-sized part of its table, and keeps the result from the part that holds it. */
    private static long scanWithSplitTables(
            long address, byte[] tables, byte minimumLevel, byte[] levels, int levelOffset) {
        long mask = 0;
        for (int lane = 0; lane < BLOCK_ROW_COUNT; lane += LANE_COUNT) {
            ByteVector sum = ByteVector.zero(BYTES);
            for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
                ByteVector entries = ByteVector.fromMemorySegment(
                        BYTES, ALL, (address + (subspace * BLOCK_ROW_COUNT + lane)) & ADDRESS_MASK, ORDER);
                int tableOffset = subspace * ENTRY_COUNT;
                ByteVector values = entries.selectFrom(ByteVector.fromArray(BYTES, tables, tableOffset));
                for (int entry = LANE_COUNT; entry < ENTRY_COUNT; entry += LANE_COUNT) {
                    values = values.blend(
                            entries.selectFrom(ByteVector.fromArray(BYTES, tables, tableOffset + entry)),
                            entries.compare(VectorOperators.GT, (byte) (entry - 1)));
                }
                sum = sum.add(values);
            }
            sum.intoArray(levels, levelOffset + lane);
            mask |= sum.compare(VectorOperators.GE, minimumLevel).toLong() << lane;
        }
        return mask;
    }
}
