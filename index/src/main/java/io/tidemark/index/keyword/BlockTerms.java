package io.tidemark.index.keyword;

import java.util.Arrays;

/** The terms of one query, looked up in one block. The arrays are in query order. Not thread-safe. */
final class BlockTerms {
    private static final int[] NO_SLOTS = {};

    /** Up to this many terms, a SIMD search for each is faster than a hash lookup of each entry. */
    private static final int MAX_SEARCHED_TERM_COUNT = 16;

    final Block block;
    final long snapshotTs;
    /** The length of the source's end log at the snapshot. */
    final int endedCount;
    /** No row at or above this one is visible at the snapshot. */
    final int rowCount;
    /** -1 for a term that is absent. */
    final int[] ordinals;

    final int[] postingCounts;
    /** 0 for a term that is absent. */
    final int[] maxImpacts;
    /** The offset in a segment's data, or the index in a head's postings. */
    final int[] postingOffsets;

    /** The only term that is present, if the sum of each candidate is its impact; otherwise -1. */
    int soleTerm = -1;

    /** A term with at least this many postings is dense. */
    private final int densePostingCount;

    /** A hash table from ordinal to query term plus 1, built on first use and sparse enough to rarely collide. */
    private int[] slots = NO_SLOTS;

    BlockTerms(Block block, long snapshotTs, int endedCount, int termCount) {
        this.block = block;
        this.snapshotTs = snapshotTs;
        this.endedCount = endedCount;
        rowCount = block.countSearchedRows(snapshotTs);
        densePostingCount =
                block instanceof SegmentBlock ? SegmentBlock.computeDensePostingCount(rowCount) : Integer.MAX_VALUE;
        ordinals = new int[termCount];
        postingCounts = new int[termCount];
        maxImpacts = new int[termCount];
        postingOffsets = new int[termCount];
    }

    /** Sets the frequency in {@code vector} of each query term. */
    void findFrequencies(TermVector vector, int[] frequencies) {
        if (ordinals.length <= MAX_SEARCHED_TERM_COUNT) {
            for (int term = 0; term < ordinals.length; term++) {
                frequencies[term] = ordinals[term] < 0 ? 0 : vector.findFrequency(ordinals[term]);
            }
            return;
        }
        if (slots.length == 0) {
            buildSlots();
        }
        Arrays.fill(frequencies, 0);
        for (int i = 0; i < vector.entryCount; i++) {
            int term = slots[findSlot(TermVector.getOrdinal(vector.entries[i]))] - 1;
            if (term >= 0) {
                frequencies[term] += TermVector.getFrequency(vector.entries[i]);
            }
        }
    }

    private void buildSlots() {
        slots = new int[Integer.highestOneBit(16 * ordinals.length + 64)];
        for (int term = 0; term < ordinals.length; term++) {
            if (ordinals[term] >= 0) {
                slots[findSlot(ordinals[term])] = term + 1;
            }
        }
    }

    private int findSlot(int ordinal) {
        int mask = slots.length - 1;
        int slot = ((ordinal * 0x9E3779B1) >>> 16) & mask;
        while (slots[slot] != 0 && ordinals[slots[slot] - 1] != ordinal) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    boolean isDense(int term) {
        return postingCounts[term] >= densePostingCount;
    }

    /** Returns an instance for the same block and snapshot, whose terms are yet to be looked up. */
    BlockTerms createForOtherTerms(int termCount) {
        return new BlockTerms(block, snapshotTs, endedCount, termCount);
    }
}
