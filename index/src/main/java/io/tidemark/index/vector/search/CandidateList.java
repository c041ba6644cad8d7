package io.tidemark.index.vector.search;

import java.util.Arrays;

/** The slots that a scan of one source has collected, ascending, with their levels. */
final class CandidateList {
    /** Each is {@code level << 32 | slot}. */
    private long[] entries;

    private int count;

    CandidateList(int expectedCount) {
        entries = new long[expectedCount];
    }

    int getCount() {
        return count;
    }

    int getLevel(int index) {
        return (int) (entries[index] >>> Integer.SIZE);
    }

    void addCandidate(int slot, int level) {
        if (count == entries.length) {
            entries = Arrays.copyOf(entries, 2 * count + Long.SIZE);
        }
        entries[count++] = ((long) level << Integer.SIZE) | slot;
    }

    void retainLevels(int minimumLevel, int endLevel) {
        int keptCount = 0;
        for (int i = 0; i < count; i++) {
            entries[keptCount] = entries[i];
            keptCount += (~(getLevel(i) - minimumLevel) & (getLevel(i) - endLevel)) >>> 31;
        }
        count = keptCount;
    }

    /**
     * Fills {@code buffer} with the candidates from {@code startIndex} on whose level is in [minimumLevel, endLevel). Returns the {@code
     * startIndex} of the next call.
     */
    int selectSlots(int startIndex, int minimumLevel, int endLevel, RowBuffer buffer) {
        int selectedCount = 0;
        int index = startIndex;
        for (; index < count && selectedCount < RowBuffer.CAPACITY; index++) {
            int level = getLevel(index);
            buffer.indexes[selectedCount] = index;
            selectedCount += (~(level - minimumLevel) & (level - endLevel)) >>> 31;
        }
        for (int i = 0; i < selectedCount; i++) {
            buffer.rows[i] = (int) entries[buffer.indexes[i]];
            buffer.estimates[i] = getLevel(buffer.indexes[i]);
        }
        buffer.count = selectedCount;
        return index;
    }
}
