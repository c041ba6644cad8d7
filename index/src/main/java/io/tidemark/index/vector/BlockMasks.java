package io.tidemark.index.vector;

import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The selected slots of one window of consecutive blocks. One thread reuses it. */
final class BlockMasks {
    /** The codes of this many blocks of embeddings stay in the level 1 cache. */
    static final int CAPACITY = 32;

    private static final int PREFETCH_WORD_COUNT = 512;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

    /** The slots of block {@code firstBlock + i}, if bit {@code i} of {@link #activeBlocks} is set. */
    final long[] masks = new long[CAPACITY];

    int firstBlock;
    long activeBlocks;

    /** Written only so that the compiler keeps loads whose purpose is to fill the cache. */
    long prefetchChecksum;

    /** Returns bits [start, end), for {@code start < end}. */
    static long createRangeMask(int start, int end) {
        return (-1L << start) & (-1L >>> -end);
    }

    /** Returns the address of the first block, after checking that {@code codes} holds every active one. */
    long getAddress(MemorySegment codes, long blockBytes) {
        int blockCount = Long.SIZE - Long.numberOfLeadingZeros(activeBlocks);
        return NativeMemory.getAddress(codes, firstBlock * blockBytes, blockCount * blockBytes);
    }

    /**
     * Selects the slots of blocks [firstBlock, endBlock) that are in [startSlot, endSlot) and in {@code filterBits}. Every
     * block must overlap that range.
     *
     * @param filterBits has bit 0 for {@code startSlot}, which need not start a block
     * @return the number of selected slots, or at the ends of an unfiltered range up to two blocks more
     */
    int selectSlots(int firstBlock, int endBlock, int startSlot, int endSlot, @Nullable FixedBitSet filterBits) {
        this.firstBlock = firstBlock;
        int blockCount = endBlock - firstBlock;
        if (filterBits != null) {
            return selectMatches(
                    filterBits.getBits(),
                    firstBlock - startSlot / BLOCK_ROW_COUNT,
                    blockCount,
                    startSlot % BLOCK_ROW_COUNT);
        }
        activeBlocks = createRangeMask(0, blockCount);
        for (int i = 0; i < CAPACITY; i += LONGS.length()) {
            LongVector.broadcast(LONGS, -1L).intoArray(masks, i);
        }
        if (firstBlock == startSlot / BLOCK_ROW_COUNT) {
            masks[0] = -1L << startSlot;
        }
        if (endBlock * (long) BLOCK_ROW_COUNT > endSlot) {
            masks[blockCount - 1] &= -1L >>> -endSlot;
        }
        return blockCount * BLOCK_ROW_COUNT;
    }

    private int selectMatches(long[] words, int firstWord, int blockCount, int shift) {
        prefetchWords(words, firstWord, blockCount);
        if (blockCount == CAPACITY && firstWord > 0 && firstWord + CAPACITY <= words.length) {
            return selectInnerMatches(words, firstWord, shift);
        }
        long previous = firstWord > 0 ? words[firstWord - 1] : 0;
        long active = 0;
        int slotCount = 0;
        for (int i = 0; i < blockCount; i++) {
            long word = firstWord + i < words.length ? words[firstWord + i] : 0;
            long mask = (word << shift) | (previous >>> 1 >>> (Long.SIZE - 1 - shift));
            masks[i] = mask;
            active |= ((mask | -mask) >>> 63) << i;
            slotCount += Long.bitCount(mask);
            previous = word;
        }
        activeBlocks = active;
        return slotCount;
    }

    /** A window has too few words for the processor to prefetch, and each would wait for its own cache miss. */
    void prefetchWords(long[] words, int firstWord, int wordCount) {
        if (firstWord % PREFETCH_WORD_COUNT >= wordCount) {
            return;
        }
        long checksum = 0;
        int endWord = Math.min(words.length, firstWord + PREFETCH_WORD_COUNT + CAPACITY);
        for (int i = firstWord; i < endWord; i += VectorStorage.CACHE_LINE_BYTES / Long.BYTES) {
            checksum += words[i];
        }
        prefetchChecksum = checksum;
    }

    /** The vectorized form of {@link #selectMatches}, for a whole window that needs no word outside {@code words}. */
    private int selectInnerMatches(long[] words, int firstWord, int shift) {
        long active = 0;
        LongVector slotCounts = LongVector.zero(LONGS);
        for (int i = 0; i < CAPACITY; i += LONGS.length()) {
            LongVector selected = LongVector.fromArray(LONGS, words, firstWord + i)
                    .lanewise(VectorOperators.LSHL, shift)
                    .or(LongVector.fromArray(LONGS, words, firstWord + i - 1)
                            .lanewise(VectorOperators.LSHR, 1)
                            .lanewise(VectorOperators.LSHR, Long.SIZE - 1 - shift));
            selected.intoArray(masks, i);
            active |= selected.compare(VectorOperators.NE, 0).toLong() << i;
            slotCounts = slotCounts.add(selected.lanewise(VectorOperators.BIT_COUNT));
        }
        activeBlocks = active;
        return (int) slotCounts.reduceLanes(VectorOperators.ADD);
    }
}
