package io.tidemark.index.vector.search;

import static io.tidemark.index.vector.kernel.CodeScanKernels.BLOCK_SLOT_COUNT;

import io.tidemark.index.vector.kernel.NativeMemory;
import io.tidemark.index.vector.kernel.SelectionKernels;
import java.util.Arrays;

/** The slots that a scan of one source has collected, with their levels. */
final class CandidateList {
    private static final int[] NO_SLOTS = new int[0];
    private static final byte[] NO_SUMS = new byte[0];
    private static final long[] NO_WORDS = new long[0];

    private final int expectedCount;

    private int[] slots = NO_SLOTS;
    /** Each level minus 128. The length is a multiple of 64. */
    private byte[] sums = NO_SUMS;
    /** The result of {@link #selectLevels}. */
    private long[] selectedWords = NO_WORDS;

    private int count;

    CandidateList(int expectedCount) {
        this.expectedCount = expectedCount;
    }

    int getCount() {
        return count;
    }

    int getLevel(int index) {
        return sums[index] - Byte.MIN_VALUE;
    }

    void clear() {
        count = 0;
    }

    private void growArrays(int minCapacity) {
        slots = Arrays.copyOf(slots, Math.max(minCapacity, Math.max(2 * count, expectedCount)));
        int wordCount = Math.ceilDiv(slots.length, Long.SIZE);
        sums = Arrays.copyOf(sums, wordCount * Long.SIZE);
        selectedWords = new long[wordCount];
    }

    void addCandidate(int slot, byte sum) {
        if (count == slots.length) {
            growArrays(count + 1);
        }
        slots[count] = slot;
        sums[count++] = sum;
    }

    void addAll(CandidateList other) {
        if (count + other.count > slots.length) {
            growArrays(count + other.count);
        }
        System.arraycopy(other.slots, 0, slots, count, other.count);
        System.arraycopy(other.sums, 0, sums, count, other.count);
        count += other.count;
    }

    /** Appends the slots in {@code masks} of each of {@code blocks}, as a scan kernel has left them. It overwrites the masks. */
    void addBlocks(int firstSlot, long blocks, long[] masks, long sumAddress) {
        for (long remaining = blocks; remaining != 0; ) {
            if (count == slots.length) {
                growArrays(count + 1);
            }
            remaining = addUntilFull(firstSlot, remaining, masks, sumAddress);
        }
    }

    private long addUntilFull(int firstSlot, long blocks, long[] masks, long sumAddress) {
        long remaining = blocks;
        int index = count;
        for (; index < slots.length && remaining != 0; index++) {
            int block = Long.numberOfTrailingZeros(remaining);
            long mask = masks[block];
            int offset = block * BLOCK_SLOT_COUNT + Long.numberOfTrailingZeros(mask);
            slots[index] = firstSlot + offset;
            sums[index] = NativeMemory.getByte(sumAddress + offset);
            // An inner loop over the block's slots would end in an unpredictable branch.
            mask &= mask - 1;
            masks[block] = mask;
            remaining &= remaining - (~(mask | -mask) >>> 63);
        }
        count = index;
        return remaining;
    }

    void retainLevels(int minimumLevel, int endLevel) {
        int keptCount = 0;
        for (int i = 0; i < count; i++) {
            if (getLevel(i) >= minimumLevel && getLevel(i) < endLevel) {
                slots[keptCount] = slots[i];
                sums[keptCount++] = sums[i];
            }
        }
        count = keptCount;
    }

    /** Selects the candidates whose level is in [minimumLevel, endLevel), which must not be empty, for {@link #readSelection}. */
    void selectLevels(int minimumLevel, int endLevel) {
        int wordCount = Math.ceilDiv(count, Long.SIZE);
        if (wordCount > 0) {
            SelectionKernels.selectBytes(
                    sums,
                    (byte) (minimumLevel + Byte.MIN_VALUE),
                    (byte) (endLevel - 1 + Byte.MIN_VALUE),
                    selectedWords,
                    wordCount);
            selectedWords[wordCount - 1] &= -1L >>> -count;
        }
    }

    /** Fills {@code buffer} with the selected candidates from {@code startIndex} on. Returns the {@code startIndex} of the next call. */
    int readSelection(int startIndex, RowBuffer buffer) {
        int selectedCount = 0;
        int first = startIndex;
        for (; first < count && selectedCount <= RowBuffer.CAPACITY - Long.SIZE; first += Long.SIZE) {
            for (long word = selectedWords[first / Long.SIZE]; word != 0; word &= word - 1) {
                int index = first + Long.numberOfTrailingZeros(word);
                buffer.rows[selectedCount] = slots[index];
                buffer.estimates[selectedCount++] = getLevel(index);
            }
        }
        buffer.count = selectedCount;
        return first;
    }
}
