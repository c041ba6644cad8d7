package io.tidemark.index.keyword.block;

import com.google.protobuf.ByteString;
import io.tidemark.index.filter.RowOrder;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.Postings;
import io.tidemark.index.keyword.term.SimilarWords.TermPattern;
import io.tidemark.index.keyword.term.TermBatch;
import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.spi.Rows;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Consumer;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * An inverted index of rows of one collection, with its own dictionary. A <i>row</i> is the block's own number, from 0. A
 * <i>source row</i> is the number in {@link Rows}, and a <i>rank</i> numbers the block's rows in that order.
 */
public abstract class Block {
    public final Rows rows;
    final VisibilityCache visibilityCache = new VisibilityCache();
    final LiveCounts liveCounts = new LiveCounts();

    /** In a field view, the last result of {@link BlockSnapshot#selectFields}. A race only repeats work. */
    @Nullable
    BlockSnapshot latestViewSnapshot;

    protected Block(Rows rows) {
        this.rows = rows;
    }

    /** Returns null unless the block is immutable and has all of a collection's rows in a segment. */
    public abstract @Nullable RowOrder getRowOrder();

    /** Returns true if a higher source row never has a lower id. */
    public final boolean hasSourceRowsInIdOrder() {
        return getRowOrder() != null;
    }

    /**
     * Returns the ranges of the <i>searched rows</i>: the leading ones that include all that {@code snapshotTs} has. A later
     * snapshot can only extend the last range.
     */
    public abstract LengthRange[] listRanges(long snapshotTs);

    /** Returns the sum of the lengths of the searched rows, visible or not. */
    public abstract long sumLengths(int searchedRowCount);

    /**
     * Returns ints that include the ranks that were committed in (afterTs, throughTs], unless no snapshot before their commit
     * searches them.
     */
    public MemorySegment listCommittedRanks(long afterTs, long throughTs) {
        return MemorySegment.NULL;
    }

    /** Writes the rows of {@code count} entries of the block's end log, from {@code firstEntry}. */
    public abstract void readEndLog(int firstEntry, int count, int[] endedRows);

    public abstract int getRowCount();

    public abstract int getLength(int row);

    public abstract int toRank(int row);

    public abstract int fromRank(int rank);

    public abstract int getSourceRowAtRank(int rank);

    public final int toSourceRow(int row) {
        return getSourceRowAtRank(toRank(row));
    }

    /** Writes the source rows and the lengths of {@code blockRows[start, end)} to the same indexes. */
    public abstract void readRows(int[] blockRows, int start, int end, int[] sourceRows, int[] lengths);

    /** As {@link BlockSnapshot#prefetchFields}. It takes no lock. */
    protected abstract int prefetchFields(int step);

    /** Starts to load the dictionary slots of {@code keys} into the CPU cache. */
    public abstract void prefetchSlots(TermBatch keys, Prefetcher prefetcher);

    /** Returns the postings of each key in the searched {@code ranges}, or null if it has none. */
    public abstract @Nullable Postings[] findTerms(TermBatch keys, LengthRange[] ranges);

    /**
     * Sets the bits of the rows below {@code bits.length()} that have a term with {@code prefix}. Returns the cost, in
     * terms read.
     */
    public abstract int addPrefixRows(ByteString prefix, FixedBitSet bits);

    /** Returns the distinct first code points of the terms that do not start in ASCII. A field view can return more. */
    public abstract int[] listNonAsciiInitials();

    /**
     * Returns a <i>field view</i>: a block of the same source rows, as if they had only the text fields of {@code fieldMask}. It
     * supports neither this method nor {@link #iterateTerms}.
     */
    public abstract Block selectFields(int fieldMask);

    /**
     * Passes each token that any of {@code patterns} selects once, in batches, whether or not a searched row has it. A field view does
     * not support this.
     */
    public abstract void visitSimilarTerms(List<TermPattern> patterns, Consumer<List<ByteString>> visitor);

    /** No thread may append to the block while the result is in use. */
    public abstract TermCursor iterateTerms();
}
