package io.tidemark.index.keyword.head;

import com.google.protobuf.ByteString;
import io.tidemark.index.filter.RowOrder;
import io.tidemark.index.keyword.block.Block;
import io.tidemark.index.keyword.block.FieldTerms;
import io.tidemark.index.keyword.block.TermCursor;
import io.tidemark.index.keyword.postings.ArrayPostings;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.Postings;
import io.tidemark.index.keyword.term.SimilarWords.TermPattern;
import io.tidemark.index.keyword.term.TermBatch;
import io.tidemark.index.memory.Prefetcher;
import java.util.List;
import java.util.function.Consumer;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Some text fields of a {@link HeadBlock}. It shares the head's row numbers, and sums the fields' postings for each query. */
final class HeadFieldView extends Block {
    private final HeadBlock head;
    private final FieldTerms fields;

    /** Covers every row that the head had at the last call of {@link #listRanges}. */
    private volatile Lengths lengths = Lengths.fromValues(new int[0]);

    /** @param sums for each row count, the total length of that many rows */
    @SuppressWarnings("ArrayRecordComponent")
    private record Lengths(long[] sums, float[] values, int minimum, int maximum) {
        static Lengths fromValues(int[] lengths) {
            long[] sums = new long[lengths.length + 1];
            float[] values = new float[lengths.length];
            int minimum = Integer.MAX_VALUE;
            int maximum = 0;
            for (int row = 0; row < lengths.length; row++) {
                sums[row + 1] = sums[row] + lengths[row];
                values[row] = (float) lengths[row];
                minimum = Math.min(minimum, lengths[row]);
                maximum = Math.max(maximum, lengths[row]);
            }
            return new Lengths(sums, values, minimum, maximum);
        }
    }

    HeadFieldView(HeadBlock head, int fieldMask) {
        super(head.rows);
        this.head = head;
        fields = new FieldTerms(head, fieldMask);
    }

    @Override
    public @Nullable RowOrder getRowOrder() {
        return null;
    }

    @Override
    public LengthRange[] listRanges(long snapshotTs) {
        int searchedRowCount = head.listRanges(snapshotTs)[0].rowCount();
        Lengths current = refreshLengths();
        return new LengthRange[] {
            LengthRange.createUnsorted(searchedRowCount, current.minimum(), current.maximum(), current.values())
        };
    }

    private synchronized Lengths refreshLengths() {
        int rowCount = head.getRowCount();
        if (lengths.values().length < rowCount) {
            LengthRange[] allRows = {LengthRange.createUnsorted(rowCount, 0, 0, new float[0])};
            lengths = Lengths.fromValues(fields.readLengths(allRows));
        }
        return lengths;
    }

    @Override
    public long sumLengths(int searchedRowCount) {
        return lengths.sums()[searchedRowCount];
    }

    @Override
    public void readEndLog(int firstEntry, int count, int[] endedRows) {
        head.readEndLog(firstEntry, count, endedRows);
    }

    @Override
    public int getRowCount() {
        return lengths.values().length;
    }

    @Override
    public int getLength(int row) {
        return (int) (sumLengths(row + 1) - sumLengths(row));
    }

    @Override
    public int toRank(int row) {
        return row;
    }

    @Override
    public int fromRank(int rank) {
        return rank;
    }

    @Override
    public int getSourceRowAtRank(int rank) {
        return head.getSourceRowAtRank(rank);
    }

    @Override
    public void readRows(int[] blockRows, int start, int end, int[] sourceRows, int[] foundLengths) {
        head.readRows(blockRows, start, end, sourceRows, foundLengths);
        for (int i = start; i < end; i++) {
            foundLengths[i] = getLength(blockRows[i]);
        }
    }

    @Override
    protected int prefetchFields(int step) {
        return head.prefetchFields(step);
    }

    @Override
    public void prefetchSlots(TermBatch keys, Prefetcher prefetcher) {
        // The slots are those of the tagged terms, which findTerms derives.
    }

    @Override
    public @Nullable Postings[] findTerms(TermBatch keys, LengthRange[] ranges) {
        @Nullable Postings[] postings = new Postings[keys.count];
        for (int term = 0; term < keys.count; term++) {
            List<Postings> fieldPostings = fields.findPostings(keys.copyBytes(term), ranges);
            int counterIndex = FieldTerms.findCounterIndex(fieldPostings);
            for (Postings addend : fieldPostings) {
                postings[term] = postings[term] instanceof ArrayPostings sums
                        ? ArrayPostings.sumPostings(sums, (ArrayPostings) addend, ranges[0], counterIndex)
                        : addend;
            }
        }
        return postings;
    }

    @Override
    public int addPrefixRows(ByteString prefix, FixedBitSet bits) {
        return fields.addPrefixRows(prefix, bits);
    }

    @Override
    public int[] listNonAsciiInitials() {
        return head.listNonAsciiInitials();
    }

    @Override
    public Block selectFields(int fieldMask) {
        throw new UnsupportedOperationException("A field view has no views of its own");
    }

    @Override
    public void visitSimilarTerms(List<TermPattern> patterns, Consumer<List<ByteString>> visitor) {
        throw new UnsupportedOperationException("A field view cannot list its terms");
    }

    @Override
    public TermCursor iterateTerms() {
        throw new UnsupportedOperationException("A field view cannot list its terms");
    }
}
