package io.tidemark.index.keyword.scan;

import io.tidemark.index.filter.PositionSet;
import io.tidemark.index.keyword.block.Block;
import io.tidemark.index.keyword.block.BlockTerms;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.Postings;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * One block that a query searches. Its <i>mask</i> has the rows that can be hits as far as bitmaps tell: those of the
 * selection, those of the filter if it has listed them, and the visible ones if the snapshot has. Candidates are tested for
 * the rest. Not thread-safe.
 */
public final class QueryBlock {
    private static final long[] NO_WORDS = {};
    /** Binding a filter to a block costs as much as refining this many candidates, which may leave none to test. */
    private static final int MIN_PLANNED_CANDIDATE_COUNT = 64;
    /** Even under a selective filter, the threshold leaves about one candidate in this many rows, or fewer. */
    private static final int ROWS_PER_CANDIDATE = 16;

    final BlockTerms terms;
    final Block block;
    final @Nullable RowSelection selection;
    final @Nullable FixedBitSet prefixRows;

    /** Null if there is no filter, or if the mask has its rows. */
    private @Nullable BlockFilter untestedFilter;

    private final boolean masksHiddenRows;

    /** The estimated share of the rows that the mask has. */
    double maskShare;

    /** The number of searched rows, or of selected ones if there is a selection. */
    public final int selectedRowCount;

    private final long @Nullable [] selectedWords;
    private @Nullable PositionSet filterRows;
    private @Nullable LengthRange tiedRange;
    private long[] tiedRangeWords = NO_WORDS;

    public QueryBlock(BlockTerms terms, @Nullable BlockFilter filter, @Nullable RowSelection selection) {
        this.terms = terms;
        this.selection = selection;
        block = terms.getBlock();
        untestedFilter = filter;
        masksHiddenRows = selection == null && terms.snapshot().hasHiddenWords();
        prefixRows = selection == null ? null : selection.getPrefixRows();
        selectedWords = selection == null ? null : selection.getRows().getBits();
        selectedRowCount =
                selection == null ? terms.getRowCount() : selection.getRows().cardinality();
        maskShare = selection == null ? 1 : (double) selectedRowCount / terms.getRowCount();
    }

    /**
     * Adds the filter's rows to the mask if that is cheaper than testing candidates until {@code hitCount} of them match. Returns
     * false only if no row matches.
     */
    boolean planFilter(double hitCount) {
        BlockFilter filter = untestedFilter;
        if (filter == null) {
            return true;
        }
        PositionSet cachedRows = filter.findCachedRows();
        if (cachedRows != null) {
            maskFilterRows(cachedRows);
            return cachedRows.getMemberCount() > 0;
        }
        long postingCount = 0;
        for (Postings postings : terms.postings()) {
            postingCount += postings == null ? 0 : postings.getRowCount();
        }
        if (Math.min(postingCount, terms.getRowCount() / ROWS_PER_CANDIDATE) < MIN_PLANNED_CANDIDATE_COUNT) {
            return true;
        }
        if (filter.isEmpty()) {
            return false;
        }
        double maxTestCount = Math.min((double) postingCount, maskShare * terms.getRowCount());
        PositionSet rows = filter.findRows((long) Math.min(maxTestCount, hitCount / filter.estimateShare()));
        if (rows != null) {
            maskFilterRows(rows);
        }
        return true;
    }

    private void maskFilterRows(PositionSet rows) {
        filterRows = rows;
        untestedFilter = null;
        maskShare *= (double) rows.getMemberCount() / terms.getRowCount();
    }

    /** Precedes {@link #planFilter}. */
    double estimateFilterShare() {
        return untestedFilter == null ? 1 : untestedFilter.estimateShare();
    }

    /** Returns the mask's bits for the 64 rows of the range from offset {@code 64 * wordIndex}. */
    long getMaskWord(LengthRange range, long[] excludedWords, int wordIndex) {
        long word = excludedWords.length == 0 ? -1L : ~excludedWords[wordIndex];
        word &= selectedWords == null ? -1L : selectedWords[range.getStartWord() + wordIndex];
        return word & (filterRows == null ? -1L : filterRows.getWord(range.getStartWord() + wordIndex));
    }

    /** Returns the argument for {@link #getMaskWord}. */
    @SuppressWarnings("ReferenceEquality")
    long[] getExcludedWords(LengthRange range) {
        if (range == tiedRange) {
            return tiedRangeWords;
        }
        return masksHiddenRows ? terms.snapshot().getHiddenWords(range) : NO_WORDS;
    }

    /** Removes {@code words}, a bitmap from the range's first row, from the mask until the next range. It keeps the array. */
    void excludeRows(LengthRange range, long[] words) {
        long[] excludedWords = getExcludedWords(range);
        for (int i = 0; i < excludedWords.length; i++) {
            words[i] |= excludedWords[i];
        }
        tiedRange = range;
        tiedRangeWords = words;
    }

    /**
     * Retains the {@linkplain ScanBuffers#candidates candidates} in [start, end) that the mask has, and returns their new
     * end.
     */
    int retainMaskRows(LengthRange range, int[] candidates, int start, int end) {
        int newEnd = filterRows == null ? end : retainMembers(filterRows, range.startRow(), candidates, start, end);
        if (selectedWords != null) {
            newEnd = retainBits(selectedWords, range.getStartWord(), 0, candidates, start, newEnd);
        }
        long[] excludedWords = getExcludedWords(range);
        return excludedWords.length == 0 ? newEnd : retainBits(excludedWords, 0, 1, candidates, start, newEnd);
    }

    private static int retainMembers(PositionSet rows, int startRow, int[] candidates, int start, int end) {
        int newEnd = start;
        for (int first = start; first < end; first += Long.SIZE) {
            long retained = 0;
            for (int i = first; i < Math.min(end, first + Long.SIZE); i++) {
                int row = startRow + (char) candidates[i];
                retained |= ((rows.getWord(row >>> 6) >>> row) & 1) << (i - first);
            }
            newEnd = moveCandidates(candidates, first, retained, newEnd);
        }
        return newEnd;
    }

    /** Retains the candidates whose bit differs from {@code removedBit}. */
    private static int retainBits(long[] words, int startWord, int removedBit, int[] candidates, int start, int end) {
        int newEnd = start;
        for (int first = start; first < end; first += Long.SIZE) {
            long retained = 0;
            for (int i = first; i < Math.min(end, first + Long.SIZE); i++) {
                int offset = (char) candidates[i];
                retained |= (((words[startWord + (offset >>> 6)] >>> offset) & 1) ^ removedBit) << (i - first);
            }
            newEnd = moveCandidates(candidates, first, retained, newEnd);
        }
        return newEnd;
    }

    /** Separate from the tests, because a store whose address depends on a cache miss delays the later loads. */
    private static int moveCandidates(int[] candidates, int first, long retained, int end) {
        int newEnd = end;
        for (long bits = retained; bits != 0; bits &= bits - 1) {
            candidates[newEnd++] = candidates[first + Long.numberOfTrailingZeros(bits)];
        }
        return newEnd;
    }

    /** Returns false if every row of the mask is visible and passes the filter. */
    boolean needsRowTests() {
        return untestedFilter != null || (selection == null && !masksHiddenRows);
    }

    /** Sets bit {@code i} of the result if candidate {@code i}, a row of the mask, is visible and passes the filter. */
    long testRows(CandidateBatch batch) {
        long eligibleRows = untestedFilter == null ? -1L >>> -batch.count : untestedFilter.testCandidates(batch);
        if (selection == null && !masksHiddenRows && eligibleRows != 0) {
            block.readRows(batch.rows, 0, batch.count, batch.sourceRows, batch.values);
            eligibleRows &= block.rows.findVisibleRows(batch.sourceRows, 0, batch.count, terms.snapshot().snapshotTs);
        }
        return eligibleRows;
    }

    /** Writes the offsets of the mask's rows in the range, and returns their number. Requires a {@link #maskShare} below 1. */
    int listMaskRows(LengthRange range, int[] rows) {
        int count = 0;
        long[] excludedWords = getExcludedWords(range);
        int endWord = range.getStartWord() + range.getWordCount();
        for (int word = findMaskWord(range.getStartWord(), endWord);
                word < endWord;
                word = findMaskWord(word + 1, endWord)) {
            for (long bits = getMaskWord(range, excludedWords, word - range.getStartWord());
                    bits != 0;
                    bits &= bits - 1) {
                rows[count++] = Long.SIZE * word + Long.numberOfTrailingZeros(bits) - range.startRow();
            }
        }
        return count;
    }

    private int findMaskWord(int startWord, int endWord) {
        return filterRows == null ? startWord : filterRows.findNextWord(startWord, endWord);
    }

    boolean readsText() {
        return selection != null && selection.readsText();
    }
}
