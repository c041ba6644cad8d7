package io.tidemark.index.keyword;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The terms of one query, looked up in one block. A <i>term</i> is an index into the query. Not thread-safe. */
final class BlockTerms {
    private static final int INTS_PER_RESULT = 3;
    private static final int[] NO_SLOTS = {};

    /** Up to this many terms, a SIMD search for each is faster than a hash lookup of each entry. */
    private static final int MAX_SEARCHED_TERM_COUNT = 16;

    final BlockSnapshot snapshot;
    final Block block;
    final long snapshotTs;
    /** The length of the source's end log at the snapshot. */
    final int endedCount;
    /** No row at or above this one is visible at the snapshot. */
    final int rowCount;
    /** The only term that is present, if the sum of each candidate is its impact; otherwise -1. */
    int soleTerm = -1;

    /** For each term, its results in this block at {@code resultIndex}, among those in other blocks. */
    private final int[][] results;

    private final int resultIndex;

    /** A term with at least this many postings is dense. */
    private final int densePostingCount;

    /** A hash table from ordinal to query term plus 1, built on first use and sparse enough to rarely collide. */
    private int[] slots = NO_SLOTS;

    /** @param blockIndex the block's position in {@code results}, which are from {@link #allocateResults} */
    BlockTerms(BlockSnapshot snapshot, int[][] results, int blockIndex) {
        this.snapshot = snapshot;
        block = snapshot.block();
        snapshotTs = snapshot.snapshotTs();
        endedCount = snapshot.endedCount();
        rowCount = snapshot.rowCount();
        densePostingCount =
                block instanceof SegmentBlock ? SegmentBlock.computeDensePostingCount(rowCount) : Integer.MAX_VALUE;
        this.results = results;
        resultIndex = INTS_PER_RESULT * blockIndex;
    }

    /** Returns views of {@code results}, one for each block. */
    static List<BlockTerms> createForBlocks(
            List<? extends Block> blocks, long snapshotTs, int endedCount, int[][] results) {
        List<BlockTerms> views = new ArrayList<>(blocks.size());
        for (int index = 0; index < blocks.size(); index++) {
            Block block = blocks.get(index);
            BlockSnapshot snapshot =
                    new BlockSnapshot(block, snapshotTs, endedCount, block.countSearchedRows(snapshotTs), null);
            views.add(new BlockTerms(snapshot, results, index));
        }
        return views;
    }

    /** Returns the memory for the results of {@code termCount} terms in {@code blockCount} blocks. */
    static int[][] allocateResults(int termCount, int blockCount) {
        int[][] results = new int[termCount][];
        for (int term = 0; term < termCount; term++) {
            results[term] = new int[INTS_PER_RESULT * blockCount];
        }
        return results;
    }

    /** A term is absent unless this is called. */
    void setTerm(int term, int ordinal, int postingOffset, int postingCount, int maxImpact) {
        results[term][resultIndex] = ordinal + 1;
        results[term][resultIndex + 1] = postingOffset;
        results[term][resultIndex + 2] = (maxImpact << Character.SIZE) | postingCount;
    }

    int getTermCount() {
        return results.length;
    }

    /** Returns -1 for a term that is absent. */
    int getOrdinal(int term) {
        return results[term][resultIndex] - 1;
    }

    /** Returns the offset in a segment's data, or the index in a head's postings. */
    int getPostingOffset(int term) {
        return results[term][resultIndex + 1];
    }

    int getPostingCount(int term) {
        return results[term][resultIndex + 2] & 0xFFFF;
    }

    /** Returns 0 for a term that is absent. */
    int getMaxImpact(int term) {
        return results[term][resultIndex + 2] >>> Character.SIZE;
    }

    /** Sets the frequency in {@code vector} of each query term. */
    void findFrequencies(TermVector vector, int[] frequencies) {
        if (getTermCount() <= MAX_SEARCHED_TERM_COUNT) {
            for (int term = 0; term < getTermCount(); term++) {
                frequencies[term] = getOrdinal(term) < 0 ? 0 : vector.findFrequency(getOrdinal(term));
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
        int presentCount = 0;
        for (int term = 0; term < getTermCount(); term++) {
            presentCount += getOrdinal(term) >= 0 ? 1 : 0;
        }
        // A long query has a table for each of many blocks, so its tables are denser.
        slots = new int[Integer.highestOneBit(Math.min(16 * presentCount + 64, 4 * presentCount + 4096))];
        for (int term = 0; term < getTermCount(); term++) {
            if (getOrdinal(term) >= 0) {
                slots[findSlot(getOrdinal(term))] = term + 1;
            }
        }
    }

    private int findSlot(int ordinal) {
        int mask = slots.length - 1;
        int slot = ((ordinal * 0x9E3779B1) >>> 16) & mask;
        while (slots[slot] != 0 && getOrdinal(slots[slot] - 1) != ordinal) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    boolean isDense(int term) {
        return getPostingCount(term) >= densePostingCount;
    }

    /** Returns an instance for the same block and snapshot, whose terms are yet to be looked up. */
    BlockTerms createForOtherTerms(int termCount) {
        return new BlockTerms(snapshot, allocateResults(termCount, 1), 0);
    }
}
