package io.tidemark.index.keyword;

/** An on-heap dictionary that numbers terms from 0 in insertion order. Not thread-safe. */
final class TermTable {
    /** A term's hash in the high half and its pool offset in the low half; 0 is an empty slot. */
    private long[] slots;
    /** From index 1, for each term: its ordinal and its byte count in one word, then its words. */
    private long[] pool;

    private int[] poolOffsets;
    private int poolSize = 1;
    private int termCount;

    @FunctionalInterface
    interface HashVisitor {
        void visitTerm(int hash, int ordinal);
    }

    TermTable(int expectedTermCount) {
        slots = new long[2 * expectedTermCount + 2];
        pool = new long[2 * expectedTermCount + 2];
        poolOffsets = new int[expectedTermCount];
    }

    int getTermCount() {
        return termCount;
    }

    int getSizeInWords() {
        return poolSize;
    }

    /** Sets the ordinal of each of {@code count} keys, or -1. */
    void findTerms(TermKey[] keys, int count, int[] ordinals) {
        prefetchTerms(keys, count, ordinals);
        for (int i = 0; i < count; i++) {
            long value = slots[findSlot(keys[i])];
            ordinals[i] = value == 0 ? -1 : getOrdinal(value);
        }
    }

    /** Sets the ordinal of each key of {@code batch}, and adds those that are absent. */
    void internTerms(TermBatch batch) {
        int[] ordinals = batch.ordinals;
        prefetchTerms(batch.keys, batch.count, ordinals);
        for (int i = 0; i < batch.count; i++) {
            int slot = findSlot(batch.keys[i]);
            ordinals[i] = slots[slot] != 0 ? getOrdinal(slots[slot]) : addTerm(batch.keys[i], slot);
        }
    }

    int getByteCount(int ordinal) {
        return (int) pool[poolOffsets[ordinal]];
    }

    long getWord(int ordinal, int wordIndex) {
        return pool[poolOffsets[ordinal] + 1 + wordIndex];
    }

    /** Visits the terms in nearly ascending order of hash, so that another table can be filled sequentially. */
    void visitHashes(HashVisitor visitor) {
        for (long value : slots) {
            if (value != 0) {
                visitor.visitTerm(getHash(value), getOrdinal(value));
            }
        }
    }

    /** Loads each key's first slot and its term into the CPU cache. */
    private void prefetchTerms(TermKey[] keys, int count, int[] results) {
        for (int i = 0; i < count; i++) {
            results[i] = (int) slots[TermKey.getFirstSlot(keys[i].hash, slots.length)];
        }
        for (int i = 0; i < count; i++) {
            results[i] = (int) pool[results[i]];
        }
    }

    private int addTerm(TermKey key, int slot) {
        int wordCount = TermKey.countWords(key.byteCount);
        if (poolSize + 1 + wordCount > pool.length || termCount == poolOffsets.length) {
            pool = Buffers.ensureCapacity(pool, poolSize + 1 + wordCount);
            poolOffsets = Buffers.ensureCapacity(poolOffsets, termCount + 1);
        }
        slots[slot] = ((long) key.hash << Integer.SIZE) | poolSize;
        poolOffsets[termCount] = poolSize;
        pool[poolSize++] = ((long) termCount << Integer.SIZE) | key.byteCount;
        for (int i = 0; i < wordCount; i++) {
            pool[poolSize++] = key.words[i];
        }
        if (2 * ++termCount > slots.length) {
            doubleSlots();
        }
        return termCount - 1;
    }

    private int findSlot(TermKey key) {
        int slot = TermKey.getFirstSlot(key.hash, slots.length);
        while (slots[slot] != 0 && (getHash(slots[slot]) != key.hash || !hasBytes((int) slots[slot], key))) {
            slot = TermKey.getNextSlot(slot, slots.length);
        }
        return slot;
    }

    private boolean hasBytes(int poolOffset, TermKey key) {
        boolean isEqual = (int) pool[poolOffset] == key.byteCount;
        for (int i = 0, wordCount = TermKey.countWords(key.byteCount); isEqual && i < wordCount; i++) {
            isEqual = pool[poolOffset + 1 + i] == key.words[i];
        }
        return isEqual;
    }

    private void doubleSlots() {
        long[] oldSlots = slots;
        slots = new long[2 * oldSlots.length];
        for (long value : oldSlots) {
            if (value != 0) {
                int slot = TermKey.getFirstSlot(getHash(value), slots.length);
                while (slots[slot] != 0) {
                    slot = TermKey.getNextSlot(slot, slots.length);
                }
                slots[slot] = value;
            }
        }
    }

    private int getOrdinal(long slotValue) {
        return (int) (pool[(int) slotValue] >>> Integer.SIZE);
    }

    private static int getHash(long slotValue) {
        return (int) (slotValue >>> Integer.SIZE);
    }
}
