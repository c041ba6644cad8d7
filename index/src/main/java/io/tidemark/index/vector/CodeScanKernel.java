package io.tidemark.index.vector;

import static io.tidemark.index.vector.NativeMemory.ADDRESS_MASK;
import static io.tidemark.index.vector.NativeMemory.ALL;
import static io.tidemark.index.vector.ProductQuantizer.AXIS_COUNT;
import static io.tidemark.index.vector.ProductQuantizer.ENTRY_COUNT;
import static io.tidemark.index.vector.ProductQuantizer.SUBSPACE_COUNT;
import static io.tidemark.index.vector.VectorStorage.BLOCK_BYTES;
import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** Computes the levels of embeddings: wrapping byte sums of table entries, the same at every vector width. */
final class CodeScanKernel {
    static final VectorSpecies<Byte> BYTES = VectorSpecies.of(
            byte.class, VectorShape.forBitSize(Math.clamp(ByteVector.SPECIES_PREFERRED.vectorBitSize(), 128, 512)));
    private static final int LANE_COUNT = BYTES.length();
    private static final int PASS_SUBSPACE_COUNT = SUBSPACE_COUNT / 2;
    private static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;

    private CodeScanKernel() {}

    /** Removes the slots below {@code minimumLevel} from the buffer's selection, and sets its block levels. */
    static void scanBlocks(MemorySegment codes, long tableAddress, byte minimumLevel, RowBuffer buffer) {
        BlockMasks selection = buffer.selection;
        if (selection.activeBlocks == 0) {
            return;
        }
        long address = selection.getAddress(codes, BLOCK_BYTES);
        if (LANE_COUNT == BLOCK_ROW_COUNT) {
            scanWithWholeTables(
                    address,
                    tableAddress,
                    0,
                    minimumLevel,
                    selection.activeBlocks,
                    selection.masks,
                    buffer.levelAddress);
            selection.activeBlocks = scanWithWholeTables(
                    address,
                    tableAddress,
                    PASS_SUBSPACE_COUNT,
                    minimumLevel,
                    selection.activeBlocks,
                    selection.masks,
                    buffer.levelAddress);
        } else {
            for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
                addSplitTable(address, tableAddress, subspace, selection.activeBlocks, buffer.levelAddress);
            }
            removeLowSlots(selection, buffer.levelAddress, minimumLevel);
        }
    }

    /**
     * Sums half of the subspaces, whose tables fit in 16 registers; each lookup is one permute for 64 rows. The second
     * half completes the levels and returns the blocks that keep a slot. Call no other method here: the compiler stops
     * inlining at this size, and would spill every table or allocate a vector.
     */
    private static long scanWithWholeTables(
            long address,
            long tableAddress,
            int firstSubspace,
            byte minimumLevel,
            long activeBlocks,
            long[] masks,
            long levelAddress) {
        long start = (tableAddress + (long) firstSubspace * ENTRY_COUNT) & ADDRESS_MASK;
        ByteVector low0 = ByteVector.fromMemorySegment(BYTES, ALL, start, ORDER);
        ByteVector high0 = ByteVector.fromMemorySegment(BYTES, ALL, start + 64, ORDER);
        ByteVector low1 = ByteVector.fromMemorySegment(BYTES, ALL, start + 128, ORDER);
        ByteVector high1 = ByteVector.fromMemorySegment(BYTES, ALL, start + 192, ORDER);
        ByteVector low2 = ByteVector.fromMemorySegment(BYTES, ALL, start + 256, ORDER);
        ByteVector high2 = ByteVector.fromMemorySegment(BYTES, ALL, start + 320, ORDER);
        ByteVector low3 = ByteVector.fromMemorySegment(BYTES, ALL, start + 384, ORDER);
        ByteVector high3 = ByteVector.fromMemorySegment(BYTES, ALL, start + 448, ORDER);
        ByteVector low4 = ByteVector.fromMemorySegment(BYTES, ALL, start + 512, ORDER);
        ByteVector high4 = ByteVector.fromMemorySegment(BYTES, ALL, start + 576, ORDER);
        ByteVector low5 = ByteVector.fromMemorySegment(BYTES, ALL, start + 640, ORDER);
        ByteVector high5 = ByteVector.fromMemorySegment(BYTES, ALL, start + 704, ORDER);
        ByteVector low6 = ByteVector.fromMemorySegment(BYTES, ALL, start + 768, ORDER);
        ByteVector high6 = ByteVector.fromMemorySegment(BYTES, ALL, start + 832, ORDER);
        ByteVector low7 = ByteVector.fromMemorySegment(BYTES, ALL, start + 896, ORDER);
        ByteVector high7 = ByteVector.fromMemorySegment(BYTES, ALL, start + 960, ORDER);
        long firstAddress = address + (long) firstSubspace * BLOCK_ROW_COUNT;
        long keptBlocks = 0;
        for (long blocks = activeBlocks; blocks != 0; blocks &= blocks - 1) {
            int i = Long.numberOfTrailingZeros(blocks);
            long offset = (firstAddress + (long) i * BLOCK_BYTES) & ADDRESS_MASK;
            ByteVector sum0 = ByteVector.fromMemorySegment(BYTES, ALL, offset, ORDER)
                    .selectFrom(low0, high0)
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, offset + 64, ORDER)
                            .selectFrom(low1, high1))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, offset + 128, ORDER)
                            .selectFrom(low2, high2))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, offset + 192, ORDER)
                            .selectFrom(low3, high3));
            ByteVector sum1 = ByteVector.fromMemorySegment(BYTES, ALL, offset + 256, ORDER)
                    .selectFrom(low4, high4)
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, offset + 320, ORDER)
                            .selectFrom(low5, high5))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, offset + 384, ORDER)
                            .selectFrom(low6, high6))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, offset + 448, ORDER)
                            .selectFrom(low7, high7));
            ByteVector halfSum = sum0.add(sum1);
            long levelOffset = (levelAddress + (long) i * BLOCK_ROW_COUNT) & ADDRESS_MASK;
            if (firstSubspace == 0) {
                halfSum.intoMemorySegment(ALL, levelOffset, ORDER);
                continue;
            }
            ByteVector sum = halfSum.add(ByteVector.fromMemorySegment(BYTES, ALL, levelOffset, ORDER));
            long mask = masks[i] & sum.compare(VectorOperators.GE, minimumLevel).toLong();
            sum.intoMemorySegment(ALL, levelOffset, ORDER);
            masks[i] = mask;
            keptBlocks |= ((mask | -mask) >>> 63) << i;
        }
        return keptBlocks;
    }

    /** Adds one subspace to the levels. It looks each code's axis up in two or four registers, and then applies its sign. */
    private static void addSplitTable(
            long address, long tableAddress, int subspace, long activeBlocks, long levelAddress) {
        long start = (tableAddress + (long) subspace * ENTRY_COUNT) & ADDRESS_MASK;
        ByteVector part0 = ByteVector.fromMemorySegment(BYTES, ALL, start, ORDER);
        ByteVector part1 = ByteVector.fromMemorySegment(BYTES, ALL, start + LANE_COUNT, ORDER);
        ByteVector part2 = ByteVector.fromMemorySegment(BYTES, ALL, start + 2L * LANE_COUNT, ORDER);
        ByteVector part3 = ByteVector.fromMemorySegment(BYTES, ALL, start + 3L * LANE_COUNT, ORDER);
        ByteVector oppositeEntrySum = ByteVector.broadcast(BYTES, (byte) (-2 * ProductQuantizer.TABLE_BIAS));
        byte earlierSumMask = (byte) (subspace == 0 ? 0 : -1);
        for (long blocks = activeBlocks; blocks != 0; blocks &= blocks - 1) {
            long i = Long.numberOfTrailingZeros(blocks);
            long offset = (address + i * BLOCK_BYTES + (long) subspace * BLOCK_ROW_COUNT) & ADDRESS_MASK;
            long levelOffset = (levelAddress + i * BLOCK_ROW_COUNT) & ADDRESS_MASK;
            for (int lane = 0; lane < BLOCK_ROW_COUNT; lane += LANE_COUNT) {
                ByteVector codes = ByteVector.fromMemorySegment(BYTES, ALL, offset + lane, ORDER);
                VectorMask<Byte> isOddPart = codes.and((byte) LANE_COUNT).eq((byte) LANE_COUNT);
                ByteVector values = codes.selectFrom(part0).blend(codes.selectFrom(part1), isOddPart);
                if (4 * LANE_COUNT == AXIS_COUNT) {
                    values = values.blend(
                            codes.selectFrom(part2).blend(codes.selectFrom(part3), isOddPart),
                            codes.and((byte) (AXIS_COUNT / 2)).eq((byte) (AXIS_COUNT / 2)));
                }
                values.blend(oppositeEntrySum.sub(values), codes.compare(VectorOperators.GT, (byte) (AXIS_COUNT - 1)))
                        .add(ByteVector.fromMemorySegment(BYTES, ALL, levelOffset + lane, ORDER)
                                .and(earlierSumMask))
                        .intoMemorySegment(ALL, levelOffset + lane, ORDER);
            }
        }
    }

    private static void removeLowSlots(BlockMasks selection, long levelAddress, byte minimumLevel) {
        for (long blocks = selection.activeBlocks; blocks != 0; blocks &= blocks - 1) {
            int i = Long.numberOfTrailingZeros(blocks);
            long levelOffset = (levelAddress + (long) i * BLOCK_ROW_COUNT) & ADDRESS_MASK;
            long mask = 0;
            for (int lane = 0; lane < BLOCK_ROW_COUNT; lane += LANE_COUNT) {
                ByteVector levels = ByteVector.fromMemorySegment(BYTES, ALL, levelOffset + lane, ORDER);
                mask |= levels.compare(VectorOperators.GE, minimumLevel).toLong() << lane;
            }
            selection.masks[i] &= mask;
        }
    }
}
