package io.tidemark.index.keyword.head;

import io.tidemark.index.keyword.postings.ArrayPostings;
import io.tidemark.index.keyword.postings.Postings;
import io.tidemark.index.keyword.term.Buffers;
import java.util.Arrays;

/**
 * Each row's terms and exact frequencies. An <i>entry</i> has a term ordinal in its high 24 bits and a saturated frequency in its
 * low 8. Not thread-safe.
 */
final class TermVectors {
    private static final int HEAP_BYTES_PER_ENTRY = 16;

    private int[] entries = new int[64];
    private int[] entryStarts = new int[4];
    private int rowCount;

    /** The frequencies that entries saturate, by row and then by ordinal. See {@link ArrayPostings#createLargeEntry}. */
    private long[] largeEntries = {};

    private int[] largeStarts = new int[4];

    /** By ordinal, the frequencies in the row that is being appended. Its distinct ordinals follow the entries. */
    private int[] pendingFrequencies = new int[32];

    private int pendingEnd;

    static int getOrdinal(int entry) {
        return entry >>> Byte.SIZE;
    }

    static int getSaturatedFrequency(int entry) {
        return entry & Postings.SATURATED_FREQUENCY;
    }

    /** Includes the postings that a search or a flush derives from the entries, and the slack of arrays that double. */
    long estimateHeapBytes() {
        return HEAP_BYTES_PER_ENTRY * ((long) getEntryCount() + largeStarts[rowCount]);
    }

    int getEntryCount() {
        return entryStarts[rowCount];
    }

    /** The row's entries end at the start of the next row. */
    int getEntryStart(int row) {
        return entryStarts[row];
    }

    int getEntry(int index) {
        return entries[index];
    }

    int findExactFrequency(int row, int ordinal, int saturatedFrequency) {
        return saturatedFrequency < Postings.SATURATED_FREQUENCY
                ? saturatedFrequency
                : ArrayPostings.findLargeFrequency(largeEntries, largeStarts[row], largeStarts[row + 1], ordinal);
    }

    /** Makes room for {@code count} calls of {@link #addOccurrences} with ordinals below {@code termCount}. */
    void reserveTerms(int count, int termCount) {
        if (pendingFrequencies.length < termCount || entries.length < pendingEnd + count) {
            pendingFrequencies = Buffers.ensureCapacity(pendingFrequencies, termCount);
            entries = Buffers.ensureCapacity(entries, pendingEnd + count);
        }
    }

    /** Adds a positive {@code count} to a term's frequency in the next row. */
    void addOccurrences(int ordinal, int count) {
        entries[pendingEnd] = ordinal;
        pendingEnd += (pendingFrequencies[ordinal] - 1) >>> 31;
        pendingFrequencies[ordinal] += count;
    }

    /** Completes the next row, and returns the sum of its frequencies. */
    int finishRow() {
        int length = 0;
        int largeEnd = largeStarts[rowCount];
        for (int i = getEntryCount(); i < pendingEnd; i++) {
            int ordinal = entries[i];
            int frequency = pendingFrequencies[ordinal];
            pendingFrequencies[ordinal] = 0;
            length += frequency;
            if (frequency > Postings.SATURATED_FREQUENCY) {
                largeEntries = Buffers.ensureCapacity(largeEntries, largeEnd + 1);
                largeEntries[largeEnd++] = ArrayPostings.createLargeEntry(ordinal, frequency);
            }
            entries[i] = (ordinal << Byte.SIZE) | Math.min(frequency, Postings.SATURATED_FREQUENCY);
        }
        Arrays.sort(largeEntries, largeStarts[rowCount], largeEnd);
        largeStarts = Buffers.ensureCapacity(largeStarts, rowCount + 2);
        largeStarts[rowCount + 1] = largeEnd;
        entryStarts = Buffers.ensureCapacity(entryStarts, rowCount + 2);
        entryStarts[++rowCount] = pendingEnd;
        return length;
    }
}
