package io.tidemark.index.vector.kernel;

import static io.tidemark.index.vector.kernel.CodeScanKernels.BLOCK_SLOT_COUNT;
import static io.tidemark.index.vector.kernel.NativeMemory.ADDRESS_MASK;
import static io.tidemark.index.vector.kernel.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Computes the sums of {@link CodeScanKernels} for one block with a query in each lane. Tables are indexed [subspace][entry][lane], so a code
 * is an address, and a lookup for all queries is one load and no permute. Sums are indexed [slot % laneCount][slot / laneCount][lane],
 * which is the order of bits that transposing the lanes' masks gives most cheaply.
 *
 * <p>The subspaces are written out, because the compiler does not unroll their loop, which takes twice as long.
 */
public final class QueryLaneKernels {
    private static final VectorSpecies<Byte> BYTES = VectorSpecies.of(byte.class, CpuFeatures.SHAPE);
    private static final VectorSpecies<Long> LONGS = BYTES.withLanes(long.class);
    private static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;
    private static final long LANE_COUNT = BYTES.length();
    private static final long PAIR_BYTES = 2 * LANE_COUNT;

    public static final int VECTOR_LANE_COUNT = BYTES.length();

    /** The distance between the 64 rows of a mask matrix, each with a word for each block. The padding avoids cache set conflicts. */
    public static final int MASK_STRIDE = CodeScanKernels.MAX_BLOCK_COUNT + 8;

    private QueryLaneKernels() {}

    /** For {@link #VECTOR_LANE_COUNT} lanes. */
    public static void sumVectors(long codeAddress, long tableAddress, long sumAddress) {
        long tables = tableAddress & ADDRESS_MASK;
        for (int slot = 0; slot < BLOCK_SLOT_COUNT; slot++) {
            long codes = (codeAddress + slot) & ADDRESS_MASK;
            long entry = tables + (ALL.get(JAVA_BYTE, codes) & 0xFFL) * LANE_COUNT;
            ByteVector sums = ByteVector.fromMemorySegment(BYTES, ALL, entry, ORDER);
            entry = tables + (ALL.get(JAVA_BYTE, codes + 64) & 0xFFL) * LANE_COUNT;
            sums = sums.add(ByteVector.fromMemorySegment(BYTES, ALL, entry + 64 * LANE_COUNT, ORDER));
            entry = tables + (ALL.get(JAVA_BYTE, codes + 128) & 0xFFL) * LANE_COUNT;
            sums = sums.add(ByteVector.fromMemorySegment(BYTES, ALL, entry + 128 * LANE_COUNT, ORDER));
            entry = tables + (ALL.get(JAVA_BYTE, codes + 192) & 0xFFL) * LANE_COUNT;
            sums = sums.add(ByteVector.fromMemorySegment(BYTES, ALL, entry + 192 * LANE_COUNT, ORDER));
            entry = tables + (ALL.get(JAVA_BYTE, codes + 256) & 0xFFL) * LANE_COUNT;
            sums = sums.add(ByteVector.fromMemorySegment(BYTES, ALL, entry + 256 * LANE_COUNT, ORDER));
            entry = tables + (ALL.get(JAVA_BYTE, codes + 320) & 0xFFL) * LANE_COUNT;
            sums = sums.add(ByteVector.fromMemorySegment(BYTES, ALL, entry + 320 * LANE_COUNT, ORDER));
            entry = tables + (ALL.get(JAVA_BYTE, codes + 384) & 0xFFL) * LANE_COUNT;
            sums = sums.add(ByteVector.fromMemorySegment(BYTES, ALL, entry + 384 * LANE_COUNT, ORDER));
            entry = tables + (ALL.get(JAVA_BYTE, codes + 448) & 0xFFL) * LANE_COUNT;
            sums = sums.add(ByteVector.fromMemorySegment(BYTES, ALL, entry + 448 * LANE_COUNT, ORDER));
            entry = tables + (ALL.get(JAVA_BYTE, codes + 512) & 0xFFL) * LANE_COUNT;
            sums = sums.add(ByteVector.fromMemorySegment(BYTES, ALL, entry + 512 * LANE_COUNT, ORDER));
            entry = tables + (ALL.get(JAVA_BYTE, codes + 576) & 0xFFL) * LANE_COUNT;
            sums = sums.add(ByteVector.fromMemorySegment(BYTES, ALL, entry + 576 * LANE_COUNT, ORDER));
            entry = tables + (ALL.get(JAVA_BYTE, codes + 640) & 0xFFL) * LANE_COUNT;
            sums = sums.add(ByteVector.fromMemorySegment(BYTES, ALL, entry + 640 * LANE_COUNT, ORDER));
            entry = tables + (ALL.get(JAVA_BYTE, codes + 704) & 0xFFL) * LANE_COUNT;
            sums = sums.add(ByteVector.fromMemorySegment(BYTES, ALL, entry + 704 * LANE_COUNT, ORDER));
            entry = tables + (ALL.get(JAVA_BYTE, codes + 768) & 0xFFL) * LANE_COUNT;
            sums = sums.add(ByteVector.fromMemorySegment(BYTES, ALL, entry + 768 * LANE_COUNT, ORDER));
            entry = tables + (ALL.get(JAVA_BYTE, codes + 832) & 0xFFL) * LANE_COUNT;
            sums = sums.add(ByteVector.fromMemorySegment(BYTES, ALL, entry + 832 * LANE_COUNT, ORDER));
            entry = tables + (ALL.get(JAVA_BYTE, codes + 896) & 0xFFL) * LANE_COUNT;
            sums = sums.add(ByteVector.fromMemorySegment(BYTES, ALL, entry + 896 * LANE_COUNT, ORDER));
            entry = tables + (ALL.get(JAVA_BYTE, codes + 960) & 0xFFL) * LANE_COUNT;
            sums = sums.add(ByteVector.fromMemorySegment(BYTES, ALL, entry + 960 * LANE_COUNT, ORDER));
            sums.intoMemorySegment(
                    ALL,
                    (sumAddress + (slot & (LANE_COUNT - 1)) * Long.SIZE + (slot & -LANE_COUNT)) & ADDRESS_MASK,
                    ORDER);
        }
    }

    /** For twice {@link #VECTOR_LANE_COUNT} lanes. */
    public static void sumVectorPairs(long codeAddress, long tableAddress, long sumAddress) {
        long lowTables = tableAddress & ADDRESS_MASK;
        // With a base of its own, each load is one instruction. The compiler would compute a shared address in two
        // more.
        long highTables = (tableAddress + LANE_COUNT) & ADDRESS_MASK;
        for (int slot = 0; slot < BLOCK_SLOT_COUNT; slot++) {
            long codes = (codeAddress + slot) & ADDRESS_MASK;
            long entry = (ALL.get(JAVA_BYTE, codes) & 0xFFL) * PAIR_BYTES;
            ByteVector low = ByteVector.fromMemorySegment(BYTES, ALL, lowTables + entry, ORDER);
            ByteVector high = ByteVector.fromMemorySegment(BYTES, ALL, highTables + entry, ORDER);
            entry = (ALL.get(JAVA_BYTE, codes + 64) & 0xFFL) * PAIR_BYTES;
            low = low.add(ByteVector.fromMemorySegment(BYTES, ALL, lowTables + entry + 128 * LANE_COUNT, ORDER));
            high = high.add(ByteVector.fromMemorySegment(BYTES, ALL, highTables + entry + 128 * LANE_COUNT, ORDER));
            entry = (ALL.get(JAVA_BYTE, codes + 128) & 0xFFL) * PAIR_BYTES;
            low = low.add(ByteVector.fromMemorySegment(BYTES, ALL, lowTables + entry + 256 * LANE_COUNT, ORDER));
            high = high.add(ByteVector.fromMemorySegment(BYTES, ALL, highTables + entry + 256 * LANE_COUNT, ORDER));
            entry = (ALL.get(JAVA_BYTE, codes + 192) & 0xFFL) * PAIR_BYTES;
            low = low.add(ByteVector.fromMemorySegment(BYTES, ALL, lowTables + entry + 384 * LANE_COUNT, ORDER));
            high = high.add(ByteVector.fromMemorySegment(BYTES, ALL, highTables + entry + 384 * LANE_COUNT, ORDER));
            entry = (ALL.get(JAVA_BYTE, codes + 256) & 0xFFL) * PAIR_BYTES;
            low = low.add(ByteVector.fromMemorySegment(BYTES, ALL, lowTables + entry + 512 * LANE_COUNT, ORDER));
            high = high.add(ByteVector.fromMemorySegment(BYTES, ALL, highTables + entry + 512 * LANE_COUNT, ORDER));
            entry = (ALL.get(JAVA_BYTE, codes + 320) & 0xFFL) * PAIR_BYTES;
            low = low.add(ByteVector.fromMemorySegment(BYTES, ALL, lowTables + entry + 640 * LANE_COUNT, ORDER));
            high = high.add(ByteVector.fromMemorySegment(BYTES, ALL, highTables + entry + 640 * LANE_COUNT, ORDER));
            entry = (ALL.get(JAVA_BYTE, codes + 384) & 0xFFL) * PAIR_BYTES;
            low = low.add(ByteVector.fromMemorySegment(BYTES, ALL, lowTables + entry + 768 * LANE_COUNT, ORDER));
            high = high.add(ByteVector.fromMemorySegment(BYTES, ALL, highTables + entry + 768 * LANE_COUNT, ORDER));
            entry = (ALL.get(JAVA_BYTE, codes + 448) & 0xFFL) * PAIR_BYTES;
            low = low.add(ByteVector.fromMemorySegment(BYTES, ALL, lowTables + entry + 896 * LANE_COUNT, ORDER));
            high = high.add(ByteVector.fromMemorySegment(BYTES, ALL, highTables + entry + 896 * LANE_COUNT, ORDER));
            // Keeps the compiler from loading all 16 codes first, which spills registers.
            VarHandle.acquireFence();
            entry = (ALL.get(JAVA_BYTE, codes + 512) & 0xFFL) * PAIR_BYTES;
            low = low.add(ByteVector.fromMemorySegment(BYTES, ALL, lowTables + entry + 1024 * LANE_COUNT, ORDER));
            high = high.add(ByteVector.fromMemorySegment(BYTES, ALL, highTables + entry + 1024 * LANE_COUNT, ORDER));
            entry = (ALL.get(JAVA_BYTE, codes + 576) & 0xFFL) * PAIR_BYTES;
            low = low.add(ByteVector.fromMemorySegment(BYTES, ALL, lowTables + entry + 1152 * LANE_COUNT, ORDER));
            high = high.add(ByteVector.fromMemorySegment(BYTES, ALL, highTables + entry + 1152 * LANE_COUNT, ORDER));
            entry = (ALL.get(JAVA_BYTE, codes + 640) & 0xFFL) * PAIR_BYTES;
            low = low.add(ByteVector.fromMemorySegment(BYTES, ALL, lowTables + entry + 1280 * LANE_COUNT, ORDER));
            high = high.add(ByteVector.fromMemorySegment(BYTES, ALL, highTables + entry + 1280 * LANE_COUNT, ORDER));
            entry = (ALL.get(JAVA_BYTE, codes + 704) & 0xFFL) * PAIR_BYTES;
            low = low.add(ByteVector.fromMemorySegment(BYTES, ALL, lowTables + entry + 1408 * LANE_COUNT, ORDER));
            high = high.add(ByteVector.fromMemorySegment(BYTES, ALL, highTables + entry + 1408 * LANE_COUNT, ORDER));
            entry = (ALL.get(JAVA_BYTE, codes + 768) & 0xFFL) * PAIR_BYTES;
            low = low.add(ByteVector.fromMemorySegment(BYTES, ALL, lowTables + entry + 1536 * LANE_COUNT, ORDER));
            high = high.add(ByteVector.fromMemorySegment(BYTES, ALL, highTables + entry + 1536 * LANE_COUNT, ORDER));
            entry = (ALL.get(JAVA_BYTE, codes + 832) & 0xFFL) * PAIR_BYTES;
            low = low.add(ByteVector.fromMemorySegment(BYTES, ALL, lowTables + entry + 1664 * LANE_COUNT, ORDER));
            high = high.add(ByteVector.fromMemorySegment(BYTES, ALL, highTables + entry + 1664 * LANE_COUNT, ORDER));
            entry = (ALL.get(JAVA_BYTE, codes + 896) & 0xFFL) * PAIR_BYTES;
            low = low.add(ByteVector.fromMemorySegment(BYTES, ALL, lowTables + entry + 1792 * LANE_COUNT, ORDER));
            high = high.add(ByteVector.fromMemorySegment(BYTES, ALL, highTables + entry + 1792 * LANE_COUNT, ORDER));
            entry = (ALL.get(JAVA_BYTE, codes + 960) & 0xFFL) * PAIR_BYTES;
            low = low.add(ByteVector.fromMemorySegment(BYTES, ALL, lowTables + entry + 1920 * LANE_COUNT, ORDER));
            high = high.add(ByteVector.fromMemorySegment(BYTES, ALL, highTables + entry + 1920 * LANE_COUNT, ORDER));
            long output = (sumAddress + (slot & (PAIR_BYTES - 1)) * Long.SIZE + (slot & -PAIR_BYTES)) & ADDRESS_MASK;
            low.intoMemorySegment(ALL, output, ORDER);
            high.intoMemorySegment(ALL, output + LANE_COUNT, ORDER);
        }
    }

    /**
     * Sets the first {@code wordCount} words to those of the block's transposed {@code masks}, without the sums below their minimum.
     * {@code minimumSums} has a value for each lane, repeated to fill 64 bytes. Returns a bit for each word that is not zero.
     */
    public static long selectSums(
            long sumAddress, byte[] minimumSums, long[] masks, int block, long[] words, int wordCount) {
        ByteVector lowMinimums = ByteVector.fromArray(BYTES, minimumSums, 0);
        ByteVector highMinimums = ByteVector.fromArray(BYTES, minimumSums, VECTOR_LANE_COUNT % Long.SIZE);
        long keptWords = 0;
        for (int index = 0; index < wordCount; index++) {
            long sums = (sumAddress + (long) index * Long.SIZE) & ADDRESS_MASK;
            long excluded = 0;
            for (int lane = 0; lane < Long.SIZE; lane += 2 * VECTOR_LANE_COUNT) {
                excluded |= ByteVector.fromMemorySegment(BYTES, ALL, sums + lane, ORDER)
                                .lt(lowMinimums)
                                .toLong()
                        << lane;
                if (LANE_COUNT < Long.SIZE) {
                    excluded |= ByteVector.fromMemorySegment(BYTES, ALL, sums + lane + LANE_COUNT, ORDER)
                                    .lt(highMinimums)
                                    .toLong()
                            << (lane + VECTOR_LANE_COUNT);
                }
            }
            long word = masks[index * MASK_STRIDE + block] & ~excluded;
            words[index] = word;
            keptWords |= ((word | -word) >>> 63) << index;
        }
        return keptWords;
    }

    /** Reorders the bits of at least each block in [startBlock, endBlock), from a word of slots for each lane to the order of the sums. */
    public static void transposeMasks(long[] masks, int laneCount, int startBlock, int endBlock) {
        for (int distance = 1; distance < laneCount; distance *= 2) {
            // Alternate runs of distance set and clear bits.
            long lowBits = Long.divideUnsigned(-1L, (1L << distance) + 1);
            for (int pair = 0; pair < laneCount / 2; pair++) {
                int first = (pair + (pair & -distance)) * MASK_STRIDE;
                int second = first + distance * MASK_STRIDE;
                for (int block = startBlock & -LONGS.length(); block < endBlock; block += LONGS.length()) {
                    LongVector low = LongVector.fromArray(LONGS, masks, first + block);
                    LongVector high = LongVector.fromArray(LONGS, masks, second + block);
                    LongVector changes =
                            low.lanewise(LSHR, distance).lanewise(XOR, high).and(lowBits);
                    low.lanewise(XOR, changes.lanewise(LSHL, distance)).intoArray(masks, first + block);
                    high.lanewise(XOR, changes).intoArray(masks, second + block);
                }
            }
        }
    }
}
