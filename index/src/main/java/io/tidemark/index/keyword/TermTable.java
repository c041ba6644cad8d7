package io.tidemark.index.keyword;

/** An on-heap dictionary that numbers terms from 0 in insertion order. Not thread-safe. */
final class TermTable {
    /** A term's hash in the high half and its ordinal plus 1 in the low half; 0 is an empty slot. */
    private long[] slots = new long[64];
    /** For each term, its byte count followed by its words. */
    private long[] pool = new long[64];

    private int[] poolOffsets = new int[32];
    private int poolSize;
    private int termCount;

    int getTermCount() {
        return termCount;
    }

    int getSizeInWords() {
        return poolSize;
    }

    /** Returns the ordinal of {@code key}, or -1. */
    int findTerm(TermKey key) {
        return (int) slots[findSlot(key)] - 1;
    }

    /** Returns the ordinal of {@code key}, which is added if it is absent. */
    int internTerm(TermKey key) {
        int slot = findSlot(key);
        if (slots[slot] != 0) {
            return (int) slots[slot] - 1;
        }
        int wordCount = TermKey.countWords(key.byteCount);
        pool = Buffers.ensureCapacity(pool, poolSize + 1 + wordCount);
        poolOffsets = Buffers.ensureCapacity(poolOffsets, termCount + 1);
        poolOffsets[termCount] = poolSize;
        pool[poolSize++] = key.byteCount;
        for (int i = 0; i < wordCount; i++) {
            pool[poolSize++] = key.words[i];
        }
        slots[slot] = ((long) key.hash << Integer.SIZE) | ++termCount;
        if (2 * termCount > slots.length) {
            doubleSlots();
        }
        return termCount - 1;
    }

    int getByteCount(int ordinal) {
        return (int) pool[poolOffsets[ordinal]];
    }

    void readTerm(int ordinal, TermKey key) {
        for (int i = 0, wordCount = key.resize(getByteCount(ordinal)); i < wordCount; i++) {
            key.words[i] = pool[poolOffsets[ordinal] + 1 + i];
        }
        key.updateHash();
    }

    private int findSlot(TermKey key) {
        int mask = slots.length - 1;
        int slot = key.hash & mask;
        while (slots[slot] != 0
                && ((int) (slots[slot] >>> Integer.SIZE) != key.hash || !hasBytes((int) slots[slot] - 1, key))) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private boolean hasBytes(int ordinal, TermKey key) {
        int offset = poolOffsets[ordinal];
        boolean isEqual = pool[offset] == key.byteCount;
        for (int i = 0, wordCount = TermKey.countWords(key.byteCount); isEqual && i < wordCount; i++) {
            isEqual = pool[offset + 1 + i] == key.words[i];
        }
        return isEqual;
    }

    private void doubleSlots() {
        long[] oldSlots = slots;
        slots = new long[2 * oldSlots.length];
        int mask = slots.length - 1;
        for (long value : oldSlots) {
            if (value != 0) {
                int slot = (int) (value >>> Integer.SIZE) & mask;
                while (slots[slot] != 0) {
                    slot = (slot + 1) & mask;
                }
                slots[slot] = value;
            }
        }
    }
}
