package io.tidemark.index.keyword.term;

/** An on-heap dictionary that numbers terms from 0 in insertion order. Not thread-safe. */
public final class TermTable {
    private static final int ORDINAL_SHIFT = Byte.SIZE;
    private static final long ORDINAL_MASK = 0xFFFFFF00L;
    private static final int SATURATED_BYTE_COUNT = 0xFF;

    /**
     * Two longs a slot, so that a term of one word costs one cache miss. The first is 0 in an empty slot, or else the hash,
     * the ordinal plus 1 and the saturated byte count, in 32, 24 and 8 bits. The second is the term's first word.
     */
    private long[] slots;

    /** Two longs a term: its first word, then its index in tails and its byte count. */
    private long[] terms;

    private long[] tails = {};
    private int tailsEnd;
    private int termCount;

    public TermTable(int expectedTermCount) {
        slots = new long[2 * (2 * expectedTermCount + 2)];
        terms = new long[2 * expectedTermCount];
    }

    public int getTermCount() {
        return termCount;
    }

    /** Returns the number of words after each term's first. */
    public int countTailWords() {
        return tailsEnd;
    }

    /** Sets the ordinal of each term of {@code batch}, or -1. */
    public void findTerms(TermBatch batch) {
        batch.prefetchResult = prefetchSlots(batch);
        for (int i = 0; i < batch.count; i++) {
            batch.ordinals[i] = getOrdinal(slots[findSlot(batch, i)]);
        }
    }

    /** Sets the ordinals of {@code batch}, and adds the terms that are absent. */
    public void internTerms(TermBatch batch) {
        reserveTerms(termCount + batch.count);
        int[] ordinals = batch.ordinals;
        batch.prefetchResult = prefetchSlots(batch);
        for (int i = 0; i < batch.count; i++) {
            int slot = findSlot(batch, i);
            ordinals[i] = slots[slot] != 0 ? getOrdinal(slots[slot]) : addTerm(batch, i, slot);
        }
    }

    public int getByteCount(int ordinal) {
        return (int) terms[2 * ordinal + 1];
    }

    public long getWord(int ordinal, int wordIndex) {
        return wordIndex == 0
                ? terms[2 * ordinal]
                : tails[(int) (terms[2 * ordinal + 1] >>> Integer.SIZE) + wordIndex - 1];
    }

    /** Adds the term with {@code ordinal} to {@code batch}. */
    public void copyTerm(int ordinal, TermBatch batch) {
        for (int i = 1; i < TermBatch.countWords(getByteCount(ordinal)); i++) {
            batch.addTailWord(getWord(ordinal, i));
        }
        batch.finishTerm(getWord(ordinal, 0), getByteCount(ordinal));
    }

    /** Returns the first ordinal from {@code start} whose term starts with the first term of {@code prefix}, or -1. */
    public int findPrefix(TermBatch prefix, int start) {
        long firstMask = TermBatch.createWordMask(prefix.byteCounts[0], 0);
        for (int ordinal = start; ordinal < termCount; ordinal++) {
            if ((terms[2 * ordinal] & firstMask) == prefix.firstWords[0] && hasPrefixTail(ordinal, prefix)) {
                return ordinal;
            }
        }
        return -1;
    }

    private boolean hasPrefixTail(int ordinal, TermBatch prefix) {
        boolean isMatch = getByteCount(ordinal) >= prefix.byteCounts[0];
        for (int i = 1; isMatch && i < TermBatch.countWords(prefix.byteCounts[0]); i++) {
            isMatch = (getWord(ordinal, i) & TermBatch.createWordMask(prefix.byteCounts[0], i)) == prefix.getWord(0, i);
        }
        return isMatch;
    }

    public int getSlotCount() {
        return slots.length >>> 1;
    }

    /** Loads each term's first slot into the CPU cache, and returns an arbitrary value. It may race with a writer. */
    public int prefetchSlots(TermBatch batch) {
        long[] table = slots;
        long sum = 0;
        for (int i = 0; i < batch.count; i++) {
            sum += table[2 * TermBatch.getFirstSlot(batch.hashes[i], table.length >>> 1)];
        }
        return (int) sum;
    }

    private int findSlot(TermBatch batch, int term) {
        long tag = createTag(batch, term);
        long firstWord = batch.firstWords[term];
        int slot = getFirstSlot(batch.hashes[term]);
        for (long value = slots[slot]; value != 0; value = slots[slot]) {
            if ((value & ~ORDINAL_MASK) == tag
                    && slots[slot + 1] == firstWord
                    && (batch.byteCounts[term] <= Long.BYTES || hasTail(getOrdinal(value), batch, term))) {
                break;
            }
            slot = getNextSlot(slot);
        }
        return slot;
    }

    private boolean hasTail(int ordinal, TermBatch batch, int term) {
        boolean isEqual = getByteCount(ordinal) == batch.byteCounts[term];
        for (int i = 1; isEqual && i < TermBatch.countWords(batch.byteCounts[term]); i++) {
            isEqual = getWord(ordinal, i) == batch.getWord(term, i);
        }
        return isEqual;
    }

    private int addTerm(TermBatch batch, int term, int slot) {
        slots[slot] = createTag(batch, term) | ((termCount + 1L) << ORDINAL_SHIFT);
        slots[slot + 1] = batch.firstWords[term];
        terms[2 * termCount] = batch.firstWords[term];
        terms[2 * termCount + 1] = ((long) tailsEnd << Integer.SIZE) | batch.byteCounts[term];
        for (int i = 1; i < TermBatch.countWords(batch.byteCounts[term]); i++) {
            if (tailsEnd == tails.length) {
                tails = Buffers.ensureCapacity(tails, tailsEnd + 1);
            }
            tails[tailsEnd++] = batch.getWord(term, i);
        }
        return termCount++;
    }

    /** Keeps the table at most five eighths full. */
    private void reserveTerms(int capacity) {
        if (2 * capacity > terms.length) {
            terms = Buffers.ensureCapacity(terms, 2 * capacity);
        }
        if (16L * capacity <= 5L * slots.length) {
            return;
        }
        long[] oldSlots = slots;
        slots = new long[Math.max(2 * oldSlots.length, 4 * capacity)];
        for (int oldSlot = 0; oldSlot < oldSlots.length; oldSlot += 2) {
            if (oldSlots[oldSlot] != 0) {
                int slot = getFirstSlot(getHash(oldSlots[oldSlot]));
                while (slots[slot] != 0) {
                    slot = getNextSlot(slot);
                }
                slots[slot] = oldSlots[oldSlot];
                slots[slot + 1] = oldSlots[oldSlot + 1];
            }
        }
    }

    private int getFirstSlot(int hash) {
        return 2 * TermBatch.getFirstSlot(hash, slots.length >>> 1);
    }

    private int getNextSlot(int slot) {
        return TermBatch.getNextSlot(slot + 1, slots.length);
    }

    private static long createTag(TermBatch batch, int term) {
        return ((long) batch.hashes[term] << Integer.SIZE) | Math.min(SATURATED_BYTE_COUNT, batch.byteCounts[term]);
    }

    /** Returns -1 for an empty slot. */
    private static int getOrdinal(long slotValue) {
        return ((int) slotValue >>> ORDINAL_SHIFT) - 1;
    }

    private static int getHash(long slotValue) {
        return (int) (slotValue >>> Integer.SIZE);
    }
}
