package io.tidemark.index.vector.search;

import java.lang.foreign.Arena;
import static io.tidemark.index.vector.kernel.PlaneKernels.BLOCK_SLOT_COUNT;
import io.tidemark.index.vector.store.CodeMatrix;
import java.lang.foreign.MemorySegment;
import io.tidemark.index.vector.kernel.NativeMemory;
import java.util.Objects;
import io.tidemark.index.vector.kernel.PlaneKernels;
import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.vector.code.QueryCode;
import static io.tidemark.index.vector.kernel.PlaneKernels.STRIPE_SLOT_COUNT;
import static io.tidemark.index.vector.kernel.PlaneKernels.STRIPE_WORD_COUNT;
import static io.tidemark.index.vector.kernel.PlaneKernels.SUM_PLANE_BYTES;

/** Runs the plane kernels on up to 64 stripes, and converts the slots that reach a level to candidates. */
final class LevelScanner {
    private static final int MAX_WORD_COUNT = PlaneKernels.MAX_STRIPE_COUNT * STRIPE_WORD_COUNT;
    private static final int STRIPE_WORD_SHIFT = Integer.numberOfTrailingZeros(STRIPE_WORD_COUNT);
 private static final long SUM_BUFFER_BYTES = (long) QueryCode.MAX_SUM_BIT_COUNT * SUM_PLANE_BYTES;

    /** The sums of one chunk, whose upper planes stay zero, and then the sums of all chunks. */
    private final MemorySegment sumBuffers = Arena.ofAuto().allocate(2 * SUM_BUFFER_BYTES, Prefetcher.LINE_BYTES);

    // These hold the scanned stripes consecutively.
    private final long[] maskWords = new long[MAX_WORD_COUNT];
    private final long[] candidateWords = new long[MAX_WORD_COUNT];
    private final int[] stripeSlots = new int[PlaneKernels.MAX_STRIPE_COUNT];

    private final int[] nonzeroWords = new int[MAX_WORD_COUNT + 1];
    private int maskedSlotCount;

    /** Stored so that the compiler cannot remove the loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchChecksum;

    /** Loads the blocks of [startSlot, endSlot) into the cache. Hardware prefetching follows this order, but not a query's order of planes. */
    void loadCodes(CodeMatrix codes, int startSlot, int endSlot) {
        int firstBlock = startSlot / BLOCK_SLOT_COUNT;
        long address = NativeMemory.getAddress(codes.memory()) + (long) firstBlock * codes.getBlockBytes();
        int lineCount = (Math.ceilDiv(endSlot, BLOCK_SLOT_COUNT) - firstBlock) * (codes.getBlockBytes() / Prefetcher.LINE_BYTES);
        int checksum = 0;
        for (int line = 0; line < lineCount; line++) {
            checksum += NativeMemory.getInt(address + (long) line * Prefetcher.LINE_BYTES);
        }
        prefetchChecksum = checksum;
    }

    /** Returns those of {@code stripes} that have a match, and keeps their masks for the next {@link #collectCandidates}. */
    long applyMask(SlotMask mask, int firstSlot, long stripes) {
        long keptStripes = 0;
        int wordCount = 0;
        int slotCount = 0;
        for (long remaining = stripes; remaining != 0; remaining &= remaining - 1) {
            int stripe = Long.numberOfTrailingZeros(remaining);
            int firstWord = firstSlot / Long.SIZE + stripe * STRIPE_WORD_COUNT;
            int matchCount = 0;
            for (int i = 0; i < STRIPE_WORD_COUNT; i++) {
                long word = mask.getWord(firstWord + i);
                maskWords[wordCount + i] = word;
                matchCount += Long.bitCount(word);
            }
            int keptBit = -matchCount >>> 31;
            keptStripes |= (long) keptBit << stripe;
            wordCount += keptBit * STRIPE_WORD_COUNT;
            slotCount += matchCount;
        }
        maskedSlotCount = slotCount;
        return keptStripes;
    }

    /** Returns the number of matches in the stripes of the last {@link #applyMask}. */
    int getMaskedSlotCount() {
        return maskedSlotCount;
    }

    /**
     * Appends the source's slots in {@code stripes} that reach {@code minimumLevel}.
     *
     * @param firstSlot the start of the stripe of bit 0, and of a block
     */
    void collectCandidates(SourceView source, int firstSlot, long stripes, boolean isMasked, QueryCode query, int minimumLevel, CandidateList candidates) {
        int stripeCount = 0;
        for (long remaining = stripes; remaining != 0; remaining &= remaining - 1) {
            stripeSlots[stripeCount++] = firstSlot + Long.numberOfTrailingZeros(remaining) * STRIPE_SLOT_COUNT;
        }
        Tune.stripes += stripeCount;
        Objects.checkIndex(stripeSlots[stripeCount - 1], source.table().getSlotCount());
        long levelAddress = computeSums(source.table().getCodes(), firstSlot, stripes, query) + (long) query.getLevelShift() * SUM_PLANE_BYTES;
        // The kernel compares the high 8 bits of a level.
        int lowBitCount = query.getSumBitCount() - query.getLevelShift() - PlaneKernels.SUM_BIT_COUNT;
        long highAddress = levelAddress + (long) lowBitCount * SUM_PLANE_BYTES;
        PlaneKernels.compareSums(highAddress, minimumLevel >> lowBitCount, stripeCount, candidateWords);
        int nonzeroCount = findNonzeroWords(stripeCount * STRIPE_WORD_COUNT, isMasked ? maskWords : candidateWords);
        for (int i = 0; i < nonzeroCount; ) {
            int word = nonzeroWords[i];
            long bits = candidateWords[word];
            int slot = stripeSlots[word >> STRIPE_WORD_SHIFT] + (word & (STRIPE_WORD_COUNT - 1)) * Long.SIZE + Long.numberOfTrailingZeros(bits);
            // An inner loop over the word's bits would end in an unpredictable branch.
            bits &= bits - 1;
            candidateWords[word] = bits;
            i += (int) (~(bits | -bits) >>> 63);
            int level = readLevel(highAddress + (long) word * Long.BYTES, lowBitCount, slot);
            if (level >= minimumLevel && slot >= source.startSlot() && slot < source.endSlot()) {
                candidates.addCandidate(slot, level);
            }
        }
    }

    /** Returns the address of the sum buffer that has the result. */
    private long computeSums(CodeMatrix codes, int firstSlot, long stripes, QueryCode query) {
        char[][] planeOffsets = query.getPlaneOffsets(codes.planeBytes());
        long blockBytes = codes.getBlockBytes();
        long address = NativeMemory.getAddress(codes.memory()) + firstSlot / BLOCK_SLOT_COUNT * blockBytes;
        long chunkSums = sumBuffers.address();
        if (planeOffsets.length == 1) {
            PlaneKernels.sumPlanes(address, blockBytes, stripes, planeOffsets[0], chunkSums);
            return chunkSums;
        }
        long totals = chunkSums + SUM_BUFFER_BYTES;
        for (int chunk = 0; chunk < planeOffsets.length; chunk++) {
            long chunkAddress = address + (long) chunk * QueryCode.CHUNK_PLANE_COUNT * codes.planeBytes();
            PlaneKernels.sumPlanes(chunkAddress, blockBytes, stripes, planeOffsets[chunk], chunkSums);
            PlaneKernels.addSums(chunkSums, totals, chunk == 0 ? 0 : -1, query.getSumBitCount(), Long.bitCount(stripes));
        }
        return totals;
    }

    /** Has no branch on a word, which would be unpredictable. */
    private int findNonzeroWords(int wordCount, long[] masks) {
        int nonzeroCount = 0;
        for (int word = 0; word < wordCount; word++) {
            long bits = candidateWords[word] & masks[word];
            candidateWords[word] = bits;
            nonzeroWords[nonzeroCount] = word;
            nonzeroCount += (int) ((bits | -bits) >>> 63);
        }
        return nonzeroCount;
    }

    private static int readLevel(long highAddress, int lowBitCount, int slot) {
        long level = 0;
        for (int bit = PlaneKernels.SUM_BIT_COUNT - 1; bit >= 0; bit--) {
            level = 2 * level + ((NativeMemory.getLong(highAddress, bit * SUM_PLANE_BYTES) >>> slot) & 1);
        }
        for (int bit = 1; bit <= lowBitCount; bit++) {
            level = 2 * level + ((NativeMemory.getLong(highAddress - (long) bit * SUM_PLANE_BYTES, 0) >>> slot) & 1);
        }
        return (int) level;
    }
}
