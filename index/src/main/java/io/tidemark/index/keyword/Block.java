package io.tidemark.index.keyword;

import io.tidemark.index.spi.Rows;
import java.util.function.IntConsumer;
import org.apache.lucene.util.FixedBitSet;

/**
 * A self-contained index of some rows of one collection. Its methods number rows from 0 within the block; a <i>source
 * row</i> is the number in {@link Rows}.
 */
abstract sealed class Block permits HeadBlock, SegmentBlock {
    /** Rows and document frequencies fit in 16 bits. */
    static final int MAX_ROW_COUNT = 65_535;

    /**
     * A block accepts no more rows once its term vector entries and its terms, which count as {@link #TERM_SIZE} entries,
     * reach this number. That bounds the writer's heap, and leaves 24-bit ordinals room for the largest permitted text.
     */
    private static final int MAX_SIZE = 6 << 20;

    private static final int TERM_SIZE = 12;

    final Rows rows;
    final LiveCounts liveCounts = new LiveCounts();

    /** Used in a collection's first block of a segment. */
    final EndLogCursor endLogCursor = new EndLogCursor();

    Block(Rows rows) {
        this.rows = rows;
    }

    static boolean exceedsSizeLimit(int entryCount, TermTable dictionary) {
        return entryCount + TERM_SIZE * dictionary.getTermCount() + 2 * dictionary.countTailWords() >= MAX_SIZE;
    }

    /** Loads the objects that a search reads into the CPU cache, without the monitor. Returns an arbitrary value. */
    abstract int prefetchFields();

    abstract int getRowCount();

    abstract int getTermCount();

    /** Returns the sum of the lengths of the searched rows, visible or not. The caller holds the monitor. */
    abstract long sumLengths(int searchedRowCount);

    abstract int toSourceRow(int row);

    abstract int fromSourceRow(int sourceRow);

    /** Replaces the contents of {@code batch} with the terms of {@code count} ordinals. */
    abstract void readTerms(int[] ordinals, int count, TermBatch batch);

    abstract void readTermVector(int row, TermVector vector);

    /** Returns a non-negative key. Rows with equal keys have equal term vectors. */
    abstract int getTermVectorKey(int row);

    /** Returns the number of <i>searched rows</i>: the leading ones that include all that {@code snapshotTs} has. */
    abstract int countSearchedRows(long snapshotTs);

    /** Visits the searched rows that were committed after the snapshot of {@code terms}. The caller holds the monitor. */
    abstract void visitUncommittedRows(BlockTerms terms, IntConsumer visitor);

    /** Returns the average length that this block's impacts assume, for a query with {@code averageLength}. */
    abstract double getReferenceLength(double averageLength);

    /** Decodes the postings of a query term that is present and not dense to {@code start}, and returns their end. */
    abstract int decodePostings(BlockTerms terms, int term, int weight, double averageLength, int[] output, int start);

    /** Sets the bits of the rows below {@code bits.length()} that have the term with {@code ordinal}. */
    abstract void addTermRows(int ordinal, FixedBitSet bits);

    /** Returns the {@link PrefixExpansion#createKey key} of each term, by ordinal. */
    abstract int[] listPrefixKeys();

    /** Adds {@code corrections} to {@code counts}. */
    void applyCorrections(BlockTerms terms, RowCorrections corrections, CollectionCounts counts) {
        TermVector vector = new TermVector();
        int[] frequencies = new int[terms.getTermCount()];
        for (int i = 0; i < corrections.getCount(); i++) {
            readTermVector(corrections.getRow(i), vector);
            int sign = corrections.getSign(i);
            counts.totalLength += (long) sign * vector.length;
            terms.findFrequencies(vector, frequencies);
            for (int term = 0; term < frequencies.length; term++) {
                counts.documentFrequencies[term] += (long) sign * Integer.signum(frequencies[term]);
            }
        }
    }
}
