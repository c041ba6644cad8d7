package io.tidemark.index.keyword;

/**
 * A reusable copy of one row's terms. An entry has a term ordinal in its high 24 bits and a frequency in its low 8. A
 * term's frequency is the sum over its adjacent entries: any number of continuations, which count 255, then one final
 * entry, which counts less.
 */
final class TermVector {
    static final int CONTINUATION = 255;

    int[] entries = new int[64];
    int entryCount;

    static int createEntry(int ordinal, int frequency) {
        return (ordinal << Byte.SIZE) | frequency;
    }

    static int getOrdinal(int entry) {
        return entry >>> Byte.SIZE;
    }

    static int getFrequency(int entry) {
        return entry & 0xFF;
    }

    static boolean isFinal(int entry) {
        return getFrequency(entry) != CONTINUATION;
    }

    /** The caller then sets the first {@code newEntryCount} entries. */
    void resize(int newEntryCount) {
        entries = Buffers.ensureCapacity(entries, newEntryCount);
        entryCount = newEntryCount;
    }

    /** Returns the row's token count. */
    int computeLength() {
        int length = 0;
        for (int i = 0; i < entryCount; i++) {
            length += getFrequency(entries[i]);
        }
        return length;
    }
}
