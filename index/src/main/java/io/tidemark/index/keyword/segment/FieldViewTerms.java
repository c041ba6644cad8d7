package io.tidemark.index.keyword.segment;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.index.keyword.block.FieldTerms;
import io.tidemark.index.keyword.block.TermCursor;
import io.tidemark.index.keyword.postings.ArrayPostings;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.MappedPostings;
import io.tidemark.index.keyword.postings.PostingBuffer;
import io.tidemark.index.keyword.postings.Postings;
import io.tidemark.index.keyword.postings.PostingsEncoder;
import io.tidemark.index.keyword.term.SimilarWords.TermPattern;
import io.tidemark.index.keyword.term.TermBatch;
import java.util.List;
import java.util.function.Consumer;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The terms of a segment's field view. A token's first query sums its fields' postings, and renumbers their rows. */
final class FieldViewTerms implements SegmentTerms {
    /** Fewer postings are derived again for each query. */
    private static final int MIN_CACHED_POSTING_COUNT = 16;

    /** An encoder's buffers follow the block's size, so a token in a lower share of the rows stays an array. */
    private static final int MAX_ROWS_PER_ENCODED_POSTING = 1024;

    private static final int MIN_ENCODED_POSTING_COUNT = 64;

    /** Renumbering this many rows costs about as much as reading one term of a prefix. */
    private static final int RENUMBERED_ROWS_PER_TERM = 2;

    private final SegmentBlock stored;
    private final LengthRange[] storedRanges;
    private final FieldTerms fields;
    private final SegmentBlock view;
    private final LengthRange[] viewRanges;
    private final int[] viewRangeStarts;

    FieldViewTerms(SegmentBlock stored, FieldTerms fields, SegmentBlock view, int[] viewRangeStarts) {
        this.stored = stored;
        this.fields = fields;
        this.view = view;
        this.viewRangeStarts = viewRangeStarts;
        storedRanges = stored.listRanges(Long.MAX_VALUE);
        viewRanges = view.listRanges(Long.MAX_VALUE);
    }

    @Override
    public @Nullable Postings[] findTerms(TermBatch keys) {
        @Nullable Postings[] postings = new Postings[keys.count];
        for (int term = 0; term < keys.count; term++) {
            postings[term] = findToken(keys.copyBytes(term));
        }
        return postings;
    }

    private @Nullable Postings findToken(byte[] token) {
        FieldViews.TermKey key = new FieldViews.TermKey(view.blockId, UnsafeByteOperations.unsafeWrap(token));
        Postings cached = FieldViews.findPostings(key);
        if (cached != null) {
            return cached;
        }
        List<Postings> fieldPostings = fields.findPostings(token, storedRanges);
        if (fieldPostings.isEmpty()) {
            return null;
        }
        long postingCount = 0;
        for (Postings postings : fieldPostings) {
            postingCount += postings.getRowCount();
        }
        Postings sums =
                postingCount < Math.max(MIN_ENCODED_POSTING_COUNT, view.getRowCount() / MAX_ROWS_PER_ENCODED_POSTING)
                        ? sumToArray(fieldPostings)
                        : sumAndEncode(fieldPostings);
        if (postingCount >= MIN_CACHED_POSTING_COUNT) {
            FieldViews.putPostings(key, sums);
        }
        return sums;
    }

    private Postings sumToArray(List<Postings> fieldPostings) {
        PostingBuffer sums = new PostingBuffer();
        FieldTerms.visitSums(fieldPostings, storedRanges, sums::appendPostings);
        convertToViewRows(sums);
        sums.sumByRow();
        return new ArrayPostings(sums, viewRanges, FieldTerms.findCounterIndex(fieldPostings));
    }

    private Postings sumAndEncode(List<Postings> fieldPostings) {
        PostingsEncoder encoder = new PostingsEncoder(view.getRowCount());
        int[] rowCount = {0};
        FieldTerms.visitSums(fieldPostings, storedRanges, sums -> {
            convertToViewRows(sums);
            for (int i = 0; i < sums.count; i++) {
                encoder.addPosting(sums.rows[i], sums.frequencies[i]);
            }
            rowCount[0] += sums.count;
        });
        BytesRefBuilder bytes = new BytesRefBuilder();
        encoder.writePostings(viewRangeStarts, bytes);
        return new MappedPostings(
                FieldViews.copyToNativeMemory(bytes.get()),
                0,
                rowCount[0],
                FieldTerms.findCounterIndex(fieldPostings),
                viewRanges);
    }

    private void convertToViewRows(PostingBuffer postings) {
        stored.getRowOrder().convertToRows(postings.rows, postings.count);
        view.getRowOrder().convertToPositions(postings.rows, postings.count);
    }

    @Override
    public int addPrefixRows(ByteString prefix, FixedBitSet bits) {
        FixedBitSet storedRows = new FixedBitSet(stored.getRowCount());
        int termCount = fields.addPrefixRows(prefix, storedRows);
        BitSetIterator rows = new BitSetIterator(storedRows, 0);
        while (rows.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            bits.set(view.fromRank(stored.toRank(rows.docID())));
        }
        return termCount + storedRows.cardinality() / RENUMBERED_ROWS_PER_TERM;
    }

    @Override
    public int[] listNonAsciiInitials() {
        return stored.listNonAsciiInitials();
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
