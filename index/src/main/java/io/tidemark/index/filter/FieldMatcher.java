package io.tidemark.index.filter;

import io.tidemark.index.attribute.FieldColumn;
import io.tidemark.index.attribute.FieldIndex;
import io.tidemark.index.attribute.FieldPostings;
import io.tidemark.index.attribute.FieldShape;
import io.tidemark.index.attribute.RowBatch;
import io.tidemark.index.attribute.RowBatch.RowConsumer;
import io.tidemark.index.attribute.RowRange;
import io.tidemark.index.work.WorkMeter;
import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;

/** Matches the rows that have one of some ordinals in a field, through its postings or its column. */
final class FieldMatcher extends RowMatcher {
    private static final int SAMPLE_ROW_COUNT = 2 * Long.SIZE;

    /** Bounds that are within this fraction of each other need no sample. */
    private static final double MAX_UNSAMPLED_ERROR = 0.5;

    /** Reading this many postings takes about as long as testing one row that a sketch does not decide. */
    private static final int POSTINGS_PER_UNDECIDED_ROW = 32;

    private final FieldColumn column;
    private final OrdinalSet ordinals;
    private final FieldPostings postings;
    private final FieldShape shape;
    private final ColumnPredicate predicate;
    private final FieldPostings.Slice[] slices;
    private long listPostingCount;
    private long bitmapPostingCount;
    private long bitmapCount;

    /** A lower bound of the postings that are in the range. */
    private long minPostingCount;

    /** The same for the slice with the most. */
    private long minSliceRowCount;

    private double share = Double.NaN;

    FieldMatcher(FieldIndex field, OrdinalSet ordinals, RowRange range) {
        super(range);
        column = field.column();
        this.ordinals = ordinals;
        postings = field.postings();
        shape = column.shape;
        predicate = new ColumnPredicate(column, ordinals);
        slices = ordinals.members == null
                ? new FieldPostings.Slice[] {postings.slicePostings(ordinals.firstOrdinal, ordinals.endOrdinal)}
                : postings.slicePostings(ordinals.members);
        if (countSpanRows(range.startRow(), range.endRow()) < shape.spanRowCount()) {
            postings.prefetchLists(slices);
            Arrays.setAll(slices, i -> postings.narrowSlice(slices[i], range.startRow(), range.endRow()));
        }
        countPostings();
    }

    private void countPostings() {
        int outsideRowCount = shape.spanRowCount() - countSpanRows(range.startRow(), range.endRow());
        for (FieldPostings.Slice slice : slices) {
            long listLength = slice.getListLength();
            long bitCount = postings.countBitmapPostings(slice);
            listPostingCount += listLength;
            bitmapPostingCount += bitCount;
            bitmapCount += slice.endBitmap() - slice.firstBitmap();
            boolean isNarrowed = slice.isAscending() && bitCount == 0;
            long minCount = isNarrowed ? listLength : Math.max(0, listLength + bitCount - outsideRowCount);
            minPostingCount += minCount;
            minSliceRowCount = Math.max(minSliceRowCount, slice.isAscending() ? minCount : 0);
        }
    }

    private int countSpanRows(int startRow, int endRow) {
        return shape.clampOffset(endRow) - shape.clampOffset(startRow);
    }

    @Override
    int getMinRowCount() {
        return (int) (shape.isMultiValued() ? minSliceRowCount : minPostingCount);
    }

    @Override
    int getMaxRowCount() {
        return (int) Math.min(listPostingCount + bitmapPostingCount, countSpanRows(range.startRow(), range.endRow()));
    }

    @Override
    double estimateShare() {
        if (Double.isNaN(share)) {
            double rowCount = (double) (listPostingCount + bitmapPostingCount);
            if (minPostingCount < (1 - MAX_UNSAMPLED_ERROR) * rowCount) {
                rowCount = sampleShare() * range.getRowCount();
            } else if (shape.isMultiValued()) {
                // The number of distinct rows among that many random ones.
                rowCount = range.getRowCount() * (1 - Math.exp(-rowCount / range.getRowCount()));
            }
            share = Math.max(getMinRowCount(), Math.min(getMaxRowCount(), rowCount)) / range.getRowCount();
        }
        return share;
    }

    private double sampleShare() {
        int[] rows = new int[SAMPLE_ROW_COUNT];
        for (int i = 0; i < rows.length; i++) {
            rows[i] = range.startRow() + (int) ((2L * i + 1) * range.getRowCount() / (2 * SAMPLE_ROW_COUNT));
        }
        return (retainRows(rows, rows.length) + 0.5) / (SAMPLE_ROW_COUNT + 1);
    }

    @Override
    long testRows(int[] rows, int start, long candidates) {
        WorkMeter.recordWork(Long.SIZE);
        return predicate.testRows(rows, start, candidates);
    }

    @Override
    double estimateTestCost() {
        return predicate.estimateTestCost();
    }

    @Override
    void addMatches(int startRow, FixedBitSet bits) {
        WorkMeter.recordWork(bits.length());
        int endRow = startRow + bits.length();
        if (estimateScanCost(startRow, endRow) < estimatePostingCost(bits.length())) {
            scanColumn(startRow, bits);
            return;
        }
        postings.prefetchLists(slices);
        boolean isWholeRange = bits.length() == range.getRowCount();
        for (FieldPostings.Slice slice : slices) {
            postings.addRows(isWholeRange ? slice : postings.narrowSlice(slice, startRow, endRow), startRow, bits);
        }
    }

    private void scanColumn(int startRow, FixedBitSet bits) {
        if (ordinals.members != null
                || column.sketchShift == 0
                || bits.length() < shape.spanRowCount() / POSTINGS_PER_UNDECIDED_ROW) {
            predicate.addMatches(startRow, bits);
            return;
        }
        // The sketch alone decides the aligned part of the range.
        OrdinalSet aligned = ordinals.alignRange(column.sketchShift);
        if (!aligned.isEmpty()) {
            new ColumnPredicate(column, aligned).addMatches(startRow, bits);
        }
        postings.addRows(postings.slicePostings(ordinals.firstOrdinal, aligned.firstOrdinal), startRow, bits);
        postings.addRows(postings.slicePostings(aligned.endOrdinal, ordinals.endOrdinal), startRow, bits);
    }

    private double estimateScanCost(int startRow, int endRow) {
        return predicate.estimateScanCost() * countSpanRows(startRow, endRow) / shape.spanRowCount();
    }

    /** Returns the cost of setting the bits of the postings in {@code rowCount} rows of the range. */
    private double estimatePostingCost(int rowCount) {
        double fraction = (double) rowCount / range.getRowCount();
        return slices.length * (fraction < 1 ? 2 * SEARCH_COST : RANDOM_READ_COST)
                + ROW_COST * listPostingCount * (slices[0].isAscending() ? fraction : 1)
                + fraction * bitmapCount * estimatePassCost();
    }

    @Override
    double estimateBitmapCost() {
        return Math.min(estimateScanCost(range.startRow(), range.endRow()), estimatePostingCost(range.getRowCount()));
    }

    @Override
    boolean listMatches(RowConsumer consumer) {
        WorkMeter.recordWork(getMaxRowCount());
        if (super.estimateListCost() < estimatePostingListCost()) {
            return listAscending(consumer);
        }
        postings.prefetchLists(slices);
        RowBatch batch = new RowBatch(consumer);
        for (FieldPostings.Slice slice : slices) {
            postings.listRows(slice, range.startRow(), range.endRow(), batch);
        }
        return batch.flush();
    }

    private double estimatePostingListCost() {
        return estimatePostingCost(range.getRowCount())
                + ROW_COST * Math.min((double) bitmapPostingCount, bitmapCount * estimateRowCount());
    }

    @Override
    double estimateListCost() {
        return Math.min(super.estimateListCost(), estimatePostingListCost());
    }
}
