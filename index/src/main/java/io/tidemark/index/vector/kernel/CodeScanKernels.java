package io.tidemark.index.vector.kernel;

import static io.tidemark.index.vector.kernel.NativeMemory.ADDRESS_MASK;
import static io.tidemark.index.vector.kernel.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;

import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Sums one table entry for each of a row's 16 codes, for a <em>block</em> of 64 rows at a time. Sums are bytes that wrap.
 *
 * <p>A call covers a <em>window</em> of up to 64 blocks. {@code blocks} has a bit for each that is to be processed. {@code masks} has a bit for each
 * row, and {@code keptMasks} gets those whose sum reaches {@code minimumSum}. The result has the blocks that keep a row.
 */
public final class CodeScanKernels {
    public static final int BLOCK_SLOT_COUNT = Long.SIZE;
    public static final int MAX_BLOCK_COUNT = Long.SIZE;
    public static final int SUBSPACE_COUNT = 16;
    public static final int ENTRY_COUNT = 64;
    /** Entry {@code AXIS_COUNT + i} of a table is for the opposite direction of entry {@code i}. */
    public static final int AXIS_COUNT = ENTRY_COUNT / 2;
    /** Subtracted from each entry, because high sums matter and low ones do not. */
    public static final int TABLE_BIAS = 3;
    /** {@link #scaleTotals} divides by 2 to this power. */
    public static final int TOTAL_SHIFT = 7;

    /** A product below the negation of this is mirrored at it. Such entries are rare, and occur in rows with low sums. */
    public static final int MIRROR_PRODUCT = AXIS_COUNT / 2;

    /** With a larger product, the argument of the absolute value would not fit a byte. */
    public static final int MAX_PRODUCT = Byte.MAX_VALUE - MIRROR_PRODUCT;

    /** In the result of {@link #createTables}, the offset of the half tables. */
    private static final int HALF_TABLE_OFFSET = SUBSPACE_COUNT * ENTRY_COUNT;

    private static final VectorSpecies<Byte> BYTES = VectorSpecies.of(byte.class, CpuFeatures.PERMUTE_SHAPE);
    private static final VectorSpecies<Short> SHORTS = BYTES.withLanes(short.class);
    private static final int LANE_COUNT = BYTES.length();
    private static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;

    /** Whether {@link #scanWithWholeTables} is available. */
    public static final boolean HAS_WHOLE_TABLES = LANE_COUNT == ENTRY_COUNT;

    /** {@link #scanSlots} takes as long for this many slots as the other kernels do for a block. */
    public static final int SLOTS_PER_BLOCK_COST = HAS_WHOLE_TABLES ? 1 : 192 / LANE_COUNT;

    private CodeScanKernels() {}

    /**
     * Returns the tables for {@code products}, which are indexed [subspace][axis] and clamped to
     * {@link #MAX_PRODUCT}. The entries, indexed
     * [subspace][entry], precede the half tables, which only {@link #scanWithHalfTables} reads.
     */
    public static byte[] createTables(int[] products) {
        byte[] tables = new byte[2 * HALF_TABLE_OFFSET];
        for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
            for (int axis = 0; axis < AXIS_COUNT; axis++) {
                int raised =
                        Math.clamp(products[subspace * AXIS_COUNT + axis], -MAX_PRODUCT, MAX_PRODUCT) + MIRROR_PRODUCT;
                int entry = subspace * ENTRY_COUNT + axis;
                tables[entry] = (byte) (Math.abs(raised) - MIRROR_PRODUCT - TABLE_BIAS);
                tables[entry + AXIS_COUNT] = (byte) (Math.abs(raised - AXIS_COUNT) - MIRROR_PRODUCT - TABLE_BIAS);
                tables[HALF_TABLE_OFFSET + subspace * AXIS_COUNT + axis] = (byte) (raised + axis);
            }
        }
        return tables;
    }

    /** Keeps each table in a register, so that a lookup for 64 rows is one permute. */
    public static long scanWithWholeTables(
            long codeAddress,
            long blockBytes,
            long blocks,
            byte[] tables,
            byte minimumSum,
            long[] masks,
            long[] keptMasks,
            long sumAddress) {
        ByteVector table0 = ByteVector.fromArray(BYTES, tables, 0);
        ByteVector table1 = ByteVector.fromArray(BYTES, tables, 64);
        ByteVector table2 = ByteVector.fromArray(BYTES, tables, 128);
        ByteVector table3 = ByteVector.fromArray(BYTES, tables, 192);
        ByteVector table4 = ByteVector.fromArray(BYTES, tables, 256);
        ByteVector table5 = ByteVector.fromArray(BYTES, tables, 320);
        ByteVector table6 = ByteVector.fromArray(BYTES, tables, 384);
        ByteVector table7 = ByteVector.fromArray(BYTES, tables, 448);
        ByteVector table8 = ByteVector.fromArray(BYTES, tables, 512);
        ByteVector table9 = ByteVector.fromArray(BYTES, tables, 576);
        ByteVector table10 = ByteVector.fromArray(BYTES, tables, 640);
        ByteVector table11 = ByteVector.fromArray(BYTES, tables, 704);
        ByteVector table12 = ByteVector.fromArray(BYTES, tables, 768);
        ByteVector table13 = ByteVector.fromArray(BYTES, tables, 832);
        ByteVector table14 = ByteVector.fromArray(BYTES, tables, 896);
        ByteVector table15 = ByteVector.fromArray(BYTES, tables, 960);

        ByteVector minimum = ByteVector.broadcast(BYTES, minimumSum);
        long keptBlocks = 0;
        for (long remaining = blocks; remaining != 0; remaining &= remaining - 1) {
            int block = Long.numberOfTrailingZeros(remaining);
            long codes = (codeAddress + block * blockBytes) & ADDRESS_MASK;
            ByteVector lowSums = ByteVector.fromMemorySegment(BYTES, ALL, codes, ORDER)
                    .selectFrom(table0)
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, codes + 64, ORDER)
                            .selectFrom(table1))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, codes + 128, ORDER)
                            .selectFrom(table2))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, codes + 192, ORDER)
                            .selectFrom(table3))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, codes + 256, ORDER)
                            .selectFrom(table4))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, codes + 320, ORDER)
                            .selectFrom(table5))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, codes + 384, ORDER)
                            .selectFrom(table6))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, codes + 448, ORDER)
                            .selectFrom(table7));
            ByteVector highSums = ByteVector.fromMemorySegment(BYTES, ALL, codes + 512, ORDER)
                    .selectFrom(table8)
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, codes + 576, ORDER)
                            .selectFrom(table9))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, codes + 640, ORDER)
                            .selectFrom(table10))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, codes + 704, ORDER)
                            .selectFrom(table11))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, codes + 768, ORDER)
                            .selectFrom(table12))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, codes + 832, ORDER)
                            .selectFrom(table13))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, codes + 896, ORDER)
                            .selectFrom(table14))
                    .add(ByteVector.fromMemorySegment(BYTES, ALL, codes + 960, ORDER)
                            .selectFrom(table15));
            ByteVector sums = lowSums.add(highSums);
            sums.intoMemorySegment(ALL, (sumAddress + (long) block * BLOCK_SLOT_COUNT) & ADDRESS_MASK, ORDER);
            long mask = masks[block] & sums.compare(VectorOperators.GE, minimum).toLong();
            keptMasks[block] = mask;
            keptBlocks |= ((mask | -mask) >>> 63) << block;
        }
        return keptBlocks;
    }

    /** Looks a code's axis up in one or two registers, for two vectors of rows at a time. Subtracting the code removes the axis that the
     * half table has added, and leaves the sign's bit, so that an absolute value applies the sign. */
    public static long scanWithHalfTables(
            long codeAddress,
            long blockBytes,
            long blocks,
            byte[] tables,
            byte minimumSum,
            long[] masks,
            long[] keptMasks,
            long sumAddress) {
        ByteVector offsetSum = ByteVector.broadcast(BYTES, (byte) (-SUBSPACE_COUNT * (MIRROR_PRODUCT + TABLE_BIAS)));
        ByteVector minimum = ByteVector.broadcast(BYTES, minimumSum);
        ByteVector upperBit = ByteVector.broadcast(BYTES, (byte) LANE_COUNT);
        long keptBlocks = 0;
        for (long remaining = blocks; remaining != 0; remaining &= remaining - 1) {
            int block = Long.numberOfTrailingZeros(remaining);
            long mask = 0;
            for (int lane = 0; lane < BLOCK_SLOT_COUNT; lane += 2 * LANE_COUNT) {
                long laneAddress = codeAddress + block * blockBytes + lane;
                ByteVector firstSums = offsetSum;
                ByteVector secondSums = offsetSum;
                for (int offset = 0; offset < SUBSPACE_COUNT * AXIS_COUNT; offset += AXIS_COUNT) {
                    // The codes of a subspace take twice the bytes of its half table.
                    long codes = (laneAddress + 2L * offset) & ADDRESS_MASK;
                    ByteVector firstCodes = ByteVector.fromMemorySegment(BYTES, ALL, codes, ORDER);
                    ByteVector secondCodes = ByteVector.fromMemorySegment(BYTES, ALL, codes + LANE_COUNT, ORDER);
                    ByteVector table = ByteVector.fromArray(BYTES, tables, HALF_TABLE_OFFSET + offset);
                    ByteVector first = firstCodes.selectFrom(table);
                    ByteVector second = secondCodes.selectFrom(table);
                    if (LANE_COUNT < AXIS_COUNT) {
                        table = ByteVector.fromArray(BYTES, tables, HALF_TABLE_OFFSET + offset + LANE_COUNT);
                        first = first.blend(
                                firstCodes.selectFrom(table),
                                firstCodes.and(upperBit).eq(upperBit));
                        second = second.blend(
                                secondCodes.selectFrom(table),
                                secondCodes.and(upperBit).eq(upperBit));
                    }
                    firstSums = firstSums.add(first.sub(firstCodes).abs());
                    secondSums = secondSums.add(second.sub(secondCodes).abs());
                    // Keeps the compiler from loading four subspaces first, which spills registers.
                    VarHandle.acquireFence();
                }
                long output = (sumAddress + (long) block * BLOCK_SLOT_COUNT + lane) & ADDRESS_MASK;
                firstSums.intoMemorySegment(ALL, output, ORDER);
                secondSums.intoMemorySegment(ALL, output + LANE_COUNT, ORDER);
                mask |= (firstSums.lt(minimum).toLong()
                                | (secondSums.lt(minimum).toLong() << LANE_COUNT))
                        << lane;
            }
            mask = masks[block] & ~mask;
            keptMasks[block] = mask;
            keptBlocks |= ((mask | -mask) >>> 63) << block;
        }
        return keptBlocks;
    }

    /** Sums only the slots in {@code masks}, one at a time. Each of {@code blocks} must have one. */
    public static long scanSlots(
            long codeAddress,
            long blockBytes,
            long blocks,
            byte[] tables,
            byte minimumSum,
            long[] masks,
            long[] keptMasks,
            long sumAddress) {
        long keptBlocks = 0;
        // The length is a power of two. The compiler omits the bounds check of an index with this mask.
        int indexMask = tables.length - 1;
        // The finished and the kept slots of the current block. An inner loop would end in an unpredictable branch.
        long finishedSlots = 0;
        long keptSlots = 0;
        for (long remaining = blocks; remaining != 0; ) {
            int block = Long.numberOfTrailingZeros(remaining);
            long slots = masks[block] & ~finishedSlots;
            int slot = Long.numberOfTrailingZeros(slots);
            long codes = (codeAddress + block * blockBytes + slot) & ADDRESS_MASK;
            int sum = tables[ALL.get(JAVA_BYTE, codes) & indexMask]
                    + tables[(64 + ALL.get(JAVA_BYTE, codes + 64)) & indexMask]
                    + tables[(128 + ALL.get(JAVA_BYTE, codes + 128)) & indexMask]
                    + tables[(192 + ALL.get(JAVA_BYTE, codes + 192)) & indexMask]
                    + tables[(256 + ALL.get(JAVA_BYTE, codes + 256)) & indexMask]
                    + tables[(320 + ALL.get(JAVA_BYTE, codes + 320)) & indexMask]
                    + tables[(384 + ALL.get(JAVA_BYTE, codes + 384)) & indexMask]
                    + tables[(448 + ALL.get(JAVA_BYTE, codes + 448)) & indexMask]
                    + tables[(512 + ALL.get(JAVA_BYTE, codes + 512)) & indexMask]
                    + tables[(576 + ALL.get(JAVA_BYTE, codes + 576)) & indexMask]
                    + tables[(640 + ALL.get(JAVA_BYTE, codes + 640)) & indexMask]
                    + tables[(704 + ALL.get(JAVA_BYTE, codes + 704)) & indexMask]
                    + tables[(768 + ALL.get(JAVA_BYTE, codes + 768)) & indexMask]
                    + tables[(832 + ALL.get(JAVA_BYTE, codes + 832)) & indexMask]
                    + tables[(896 + ALL.get(JAVA_BYTE, codes + 896)) & indexMask]
                    + tables[(960 + ALL.get(JAVA_BYTE, codes + 960)) & indexMask];
            ALL.set(JAVA_BYTE, (sumAddress + (long) block * BLOCK_SLOT_COUNT + slot) & ADDRESS_MASK, (byte) sum);
            keptSlots |= (long) ((minimumSum - 1 - (byte) sum) >>> 31) << slot;
            keptMasks[block] = keptSlots;
            keptBlocks |= ((keptSlots | -keptSlots) >>> 63) << block;
            slots &= slots - 1;
            long continuation = (slots | -slots) >> 63;
            finishedSlots = (finishedSlots | (1L << slot)) & continuation;
            keptSlots &= continuation;
            remaining &= remaining + ~continuation;
        }
        return keptBlocks;
    }

    /** Adds each sum to a 16-bit total, which is first ANDed with {@code totalMask}. A vector of even rows precedes one of odd rows. */
    public static void addToTotals(long sumAddress, long blocks, short totalMask, long totalAddress) {
        for (long remaining = blocks; remaining != 0; remaining &= remaining - 1) {
            long firstSlot = (long) Long.numberOfTrailingZeros(remaining) * BLOCK_SLOT_COUNT;
            for (int lane = 0; lane < BLOCK_SLOT_COUNT; lane += LANE_COUNT) {
                long totals = (totalAddress + 2 * (firstSlot + lane)) & ADDRESS_MASK;
                ShortVector pairs = ShortVector.fromMemorySegment(
                        SHORTS, ALL, (sumAddress + firstSlot + lane) & ADDRESS_MASK, ORDER);
                ShortVector.fromMemorySegment(SHORTS, ALL, totals, ORDER)
                        .and(totalMask)
                        .add(pairs.lanewise(LSHL, 8).lanewise(ASHR, 8))
                        .intoMemorySegment(ALL, totals, ORDER);
                ShortVector.fromMemorySegment(SHORTS, ALL, totals + LANE_COUNT, ORDER)
                        .and(totalMask)
                        .add(pairs.lanewise(ASHR, 8))
                        .intoMemorySegment(ALL, totals + LANE_COUNT, ORDER);
            }
        }
    }

    /** Sets each sum to its total times {@code factor}, shifted by {@link #TOTAL_SHIFT} and clamped to a byte. */
    public static long scaleTotals(
            long totalAddress,
            long blocks,
            short factor,
            byte minimumSum,
            long[] masks,
            long[] keptMasks,
            long sumAddress) {
        long keptBlocks = 0;
        for (long remaining = blocks; remaining != 0; remaining &= remaining - 1) {
            int block = Long.numberOfTrailingZeros(remaining);
            long mask = 0;
            for (int lane = 0; lane < BLOCK_SLOT_COUNT; lane += LANE_COUNT) {
                long slot = (long) block * BLOCK_SLOT_COUNT + lane;
                long totals = (totalAddress + 2 * slot) & ADDRESS_MASK;
                ShortVector even = ShortVector.fromMemorySegment(SHORTS, ALL, totals, ORDER)
                        .mul(factor)
                        .lanewise(ASHR, TOTAL_SHIFT)
                        .max(Byte.MIN_VALUE)
                        .min(Byte.MAX_VALUE);
                ShortVector odd = ShortVector.fromMemorySegment(SHORTS, ALL, totals + LANE_COUNT, ORDER)
                        .mul(factor)
                        .lanewise(ASHR, TOTAL_SHIFT)
                        .max(Byte.MIN_VALUE)
                        .min(Byte.MAX_VALUE);
                ByteVector sums =
                        even.and((short) 0xFF).or(odd.lanewise(LSHL, 8)).reinterpretAsBytes();
                sums.intoMemorySegment(ALL, (sumAddress + slot) & ADDRESS_MASK, ORDER);
                mask |= sums.compare(VectorOperators.GE, minimumSum).toLong() << lane;
            }
            mask &= masks[block];
            keptMasks[block] = mask;
            keptBlocks |= ((mask | -mask) >>> 63) << block;
        }
        return keptBlocks;
    }
}
