package io.tidemark.index.keyword;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Exact statistics of one block at any snapshot. Each ended row is subtracted once, through its term vector, when the
 * first query sees it ended. A query at an older snapshot corrects the result by the rows whose visibility differs.
 * The block's monitor guards this object, except for optimistic reads that {@link #version} validates.
 */
final class LiveCounts {
    /** One correction costs about as much as counting this many rows again. */
    private static final int ROWS_PER_CORRECTION = 16;

    /** The block's part of the end log: the index in the whole log in the high half, the row in the low half. */
    private long[] endLog = {};

    private int endLogSize;
    /** The fields below sum this many entries of endLog. */
    private int subtractedCount;
    /** The index in the whole log of the last of those entries. */
    private int lastSubtractedIndex = -1;

    /** One bit for each row. */
    private long[] subtractedRows = {};

    private char[] subtractedFrequencies = {};
    private long subtractedLength;

    /** Incremented before the sums change. */
    private volatile int version;

    /** The visible rows of a snapshot for which the sums of {@code version} need no correction. */
    record Totals(int version, int documentCount, long totalLength) {}

    void addEndedRow(int endLogIndex, int row) {
        endLog = Buffers.ensureCapacity(endLog, endLogSize + 1);
        endLog[endLogSize++] = ((long) endLogIndex << Integer.SIZE) | row;
    }

    /** Subtracts the block's rows among the first {@code endedCount} entries of the whole end log. */
    @SuppressWarnings("NonAtomicVolatileUpdate")
    void subtractEndedRows(Block block, int endedCount) {
        if (!hasEntryBelow(subtractedCount, endedCount)) {
            return;
        }
        version++;
        VarHandle.storeStoreFence();
        if (subtractedFrequencies.length < block.getTermCount()) {
            subtractedFrequencies = Arrays.copyOf(
                    subtractedFrequencies, Math.max(block.getTermCount(), 2 * subtractedFrequencies.length));
        }
        subtractedRows = Buffers.ensureCapacity(subtractedRows, FixedBitSet.bits2words(block.getRowCount()));
        TermVector vector = new TermVector();
        for (; hasEntryBelow(subtractedCount, endedCount); subtractedCount++) {
            int row = (int) endLog[subtractedCount];
            lastSubtractedIndex = (int) (endLog[subtractedCount] >>> Integer.SIZE);
            block.readTermVector(row, vector);
            subtractedRows[row >>> 6] |= 1L << row;
            subtractedLength += vector.length;
            for (int i = 0; i < vector.entryCount; i++) {
                if (TermVector.isFinal(vector.entries[i])) {
                    subtractedFrequencies[TermVector.getOrdinal(vector.entries[i])]++;
                }
            }
        }
    }

    /** Returns null if the snapshot is older than a subtracted end or a searched row. */
    @Nullable
    Totals computeTotals(Block block, long snapshotTs, int endedCount, int rowCount) {
        synchronized (block) {
            subtractEndedRows(block, endedCount);
            return lastSubtractedIndex >= endedCount
                            || hasUncommittedRows(block, snapshotTs)
                            || hasSubtractedRowFrom(rowCount, block)
                    ? null
                    : new Totals(version, rowCount - subtractedCount, block.sumLengths(rowCount) - subtractedLength);
        }
    }

    private boolean hasSubtractedRowFrom(int firstRow, Block block) {
        for (int row = block.getRowCount() - 1; row >= firstRow; row--) {
            if (getSubtractedBit(row) != 0) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasUncommittedRows(Block block, long snapshotTs) {
        return block instanceof SegmentBlock && snapshotTs < block.rows.getMaxCommitTs();
    }

    /** Returns true if the sums that were read before this call belong to {@code totals}. */
    private boolean isUnchanged(Totals totals) {
        VarHandle.acquireFence();
        return version == totals.version();
    }

    private void readFrequencies(BlockTerms terms, int[] frequencies) {
        char[] subtracted = subtractedFrequencies;
        for (int term = 0; term < frequencies.length; term++) {
            int ordinal = terms.getOrdinal(term);
            frequencies[term] = terms.getPostingCount(term)
                    - (ordinal >= 0 && ordinal < subtracted.length ? subtracted[ordinal] : 0);
        }
    }

    /** Adds the rows that are visible at the snapshot of {@code terms}. */
    void countVisibleRows(BlockTerms terms, CollectionCounts counts) {
        // Taking the monitor would invalidate the block's cache line on every other core.
        Totals totals = terms.snapshot.totals();
        if (totals != null) {
            readFrequencies(terms, counts.blockFrequencies);
            if (isUnchanged(totals)) {
                counts.addBlock(totals.documentCount(), totals.totalLength());
                return;
            }
        }
        FixedBitSet unendedRows;
        synchronized (terms.block) {
            subtractEndedRows(terms.block, terms.endedCount);
            if (!needsManyCorrections(terms)) {
                addVisibleRows(terms, counts);
                return;
            }
            unendedRows = findUnendedRows(terms);
        }
        OldSnapshotCounter.countCommittedRows(terms, unendedRows, counts);
    }

    private boolean needsManyCorrections(BlockTerms terms) {
        int index = subtractedCount - 1 - terms.rowCount / ROWS_PER_CORRECTION;
        return terms.block instanceof SegmentBlock
                && ((lastSubtractedIndex >= terms.endedCount && index >= 0 && !hasEntryBelow(index, terms.endedCount))
                        || OldSnapshotCounter.hasManyUncommittedRows(terms));
    }

    private FixedBitSet findUnendedRows(BlockTerms terms) {
        FixedBitSet bits = new FixedBitSet(terms.rowCount);
        bits.set(0, terms.rowCount);
        for (int i = 0; hasEntryBelow(i, terms.endedCount); i++) {
            bits.clear((int) endLog[i]);
        }
        return bits;
    }

    int prefetchFields() {
        return subtractedFrequencies.length;
    }

    /** Loads the counters of {@code terms} into the CPU cache without the monitor, and returns an arbitrary value. */
    int prefetchFrequencies(BlockTerms terms) {
        char[] frequencies = subtractedFrequencies;
        int sum = 0;
        for (int i = 0; i < terms.getTermCount() && frequencies.length > 0; i++) {
            sum += frequencies[Math.min(Math.max(0, terms.getOrdinal(i)), frequencies.length - 1)];
        }
        return sum;
    }

    /** Retains the visible ones among {@code count} candidates, and returns their number. */
    int retainVisibleRows(BlockTerms terms, int[] candidates, int count) {
        Totals totals = terms.snapshot.totals();
        if (totals != null && !hasSubtractedRow(candidates, count) && isUnchanged(totals)) {
            return count;
        }
        Block block = terms.block;
        boolean hasUncommittedRows = hasUncommittedRows(block, terms.snapshotTs);
        int retainedCount = 0;
        synchronized (block) {
            subtractEndedRows(block, terms.endedCount);
            boolean hasLaterEnds = lastSubtractedIndex >= terms.endedCount;
            for (int i = 0; i < count; i++) {
                int row = ImpactKernels.getRow(candidates[i]);
                int hiddenBit = getSubtractedBit(row);
                if (hasUncommittedRows || (hasLaterEnds && hiddenBit != 0)) {
                    hiddenBit = block.rows.isVisible(block.toSourceRow(row), terms.snapshotTs) ? 0 : 1;
                }
                candidates[retainedCount] = candidates[i];
                retainedCount += 1 - hiddenBit;
            }
        }
        return retainedCount;
    }

    private void addVisibleRows(BlockTerms terms, CollectionCounts counts) {
        Block block = terms.block;
        int endedCount = terms.endedCount;
        readFrequencies(terms, counts.blockFrequencies);
        counts.addBlock(terms.rowCount - subtractedCount, block.sumLengths(terms.rowCount) - subtractedLength);
        RowCorrections corrections = listCorrections(terms, endedCount);
        if (corrections.getCount() > 0) {
            for (int i = 0; i < corrections.getCount(); i++) {
                counts.documentCount += corrections.getSign(i);
            }
            block.applyCorrections(terms, corrections, counts);
        }
    }

    /** Returns the rows that {@link #countVisibleRows} counts. */
    FixedBitSet findVisibleRows(BlockTerms terms) {
        synchronized (terms.block) {
            return findVisibleRows(terms, terms.endedCount);
        }
    }

    private FixedBitSet findVisibleRows(BlockTerms terms, int endedCount) {
        subtractEndedRows(terms.block, endedCount);
        FixedBitSet bits = new FixedBitSet(terms.rowCount);
        bits.set(0, terms.rowCount);
        long[] words = bits.getBits();
        for (int i = 0; i < Math.min(words.length, subtractedRows.length); i++) {
            words[i] &= ~subtractedRows[i];
        }
        RowCorrections corrections = listCorrections(terms, endedCount);
        for (int i = 0; i < corrections.getCount(); i++) {
            if (corrections.getRow(i) < terms.rowCount) {
                bits.flip(corrections.getRow(i));
            }
        }
        return bits;
    }

    private boolean hasSubtractedRow(int[] candidates, int count) {
        for (int i = 0; i < count; i++) {
            if (getSubtractedBit(ImpactKernels.getRow(candidates[i])) != 0) {
                return true;
            }
        }
        return false;
    }

    private int getSubtractedBit(int row) {
        long[] words = subtractedRows;
        return row >>> 6 < words.length ? (int) (words[row >>> 6] >>> row) & 1 : 0;
    }

    private RowCorrections listCorrections(BlockTerms terms, int endedCount) {
        Block block = terms.block;
        RowCorrections corrections = new RowCorrections();
        for (int i = subtractedCount - 1;
                lastSubtractedIndex >= endedCount && i >= 0 && !hasEntryBelow(i, endedCount);
                i--) {
            int row = (int) endLog[i];
            if (block.rows.getCommitTs(block.toSourceRow(row)) <= terms.snapshotTs) {
                corrections.addRow(row, 1);
            }
        }
        for (int word = terms.rowCount >>> 6; word < subtractedRows.length && block instanceof HeadBlock; word++) {
            // These rows were subtracted, but not counted.
            long bits = subtractedRows[word] & (word == terms.rowCount >>> 6 ? -1L << terms.rowCount : -1L);
            for (; bits != 0; bits &= bits - 1) {
                corrections.addRow(Long.SIZE * word + Long.numberOfTrailingZeros(bits), 1);
            }
        }
        block.visitUncommittedRows(terms, row -> {
            if (getSubtractedBit(row) == 0) {
                corrections.addRow(row, -1);
            }
        });
        return corrections;
    }

    private boolean hasEntryBelow(int index, int endedCount) {
        return index < endLogSize && endLog[index] >>> Integer.SIZE < endedCount;
    }
}
