package io.tidemark.index.filter;

import com.google.protobuf.ByteString;
import io.tidemark.api.AttributeTypes;
import io.tidemark.api.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** Reads one field's strings, arrays and booleans for a sort. */
public final class NonIntegerField {
    private final ByteString name;
    private final boolean isAscending;

    /** A string's term starts with its length, so only the terms of one length are in value order. Booleans are last. */
    private final List<byte[]> orderedPrefixes = new ArrayList<>();

    private final byte[] digestPrefix;

    /** Receives the rows of one {@link RowSet}. */
    public interface KeyCollector {
        /** Returns a negative number if the row would precede the page with {@code key}, and a positive one if it would follow it. */
        int compareWithPage(int bit, SortKey key);

        void collectRow(int bit, SortKey key);
    }

    public NonIntegerField(String field, boolean isAscending) {
        this.name = ByteString.copyFromUtf8(field);
        this.isAscending = isAscending;
        byte[] fieldPrefix = AttributeTerms.encodeField(field);
        byte[] stringPrefix = AttributeTerms.appendType(fieldPrefix, AttributeTypes.STRING);
        for (int length = 0; length < AttributeTerms.DIGEST_THRESHOLD; length++) {
            orderedPrefixes.add(AttributeTerms.appendByte(stringPrefix, length));
        }
        orderedPrefixes.add(AttributeTerms.appendType(fieldPrefix, AttributeTypes.BOOLEAN));
        digestPrefix = AttributeTerms.appendByte(stringPrefix, AttributeTerms.DIGEST_THRESHOLD);
    }

    /**
     * Collects, once each, at least the rows that have a value and belong on the page. If the collector reports no row to follow
     * the page, only the rows without a value remain in {@code rowSet}, which must have no row with an integer.
     */
    public void drainRows(RowSet rowSet, KeyCollector collector) {
        AttributeIndex index = rowSet.selectIndex();
        if (index == null) {
            RowSet.visitBits(rowSet.bits(), bit -> {
                drainRow(rowSet, bit, collector);
                return true;
            });
            return;
        }
        for (byte[] prefix : orderedPrefixes) {
            visitPostings(index, prefix, rowSet, block -> new OrderedVisitor(block, rowSet, collector));
        }
        visitPostings(index, digestPrefix, rowSet, _ -> (_, bit) -> {
            drainRow(rowSet, bit, collector);
            return true;
        });
    }

    private void visitPostings(
            AttributeIndex index, byte[] prefix, RowSet rowSet, Function<AttributeBlock, PostingVisitor> visitors) {
        index.visitPostings(
                prefix,
                AttributeTerms.encodePrefixEnd(prefix),
                isAscending,
                rowSet.getSourceRow(0),
                rowSet.bits(),
                visitors);
    }

    /** The key comes from the row, because a term may be a digest, or an array element that does not sort first. */
    private void drainRow(RowSet rowSet, int bit, KeyCollector collector) {
        AttributeIterator attributes = new AttributeIterator(rowSet.rows().getAttributes(rowSet.getSourceRow(bit)));
        SortKey key = attributes.advanceToName(name)
                ? SortKey.fromValue(attributes.decodeValue(), isAscending)
                : SortKey.MISSING;
        if (key.type() != SortKey.Type.MISSING) {
            rowSet.bits().clear(bit);
            collector.collectRow(bit, key);
        }
    }

    /** Stops at the first posting that follows the page. */
    private final class OrderedVisitor implements PostingVisitor {
        private final AttributeBlock block;
        private final RowSet rowSet;
        private final KeyCollector collector;
        private int currentTerm = -1;
        private SortKey termKey = SortKey.MISSING;

        OrderedVisitor(AttributeBlock block, RowSet rowSet, KeyCollector collector) {
            this.block = block;
            this.rowSet = rowSet;
            this.collector = collector;
        }

        @Override
        public boolean visitPosting(int term, int bit) {
            if (term != currentTerm) {
                currentTerm = term;
                termKey = SortKey.fromValue(
                        Objects.requireNonNull(
                                AttributeTerms.decodeValue(block.getTerm(term).toByteArray())),
                        isAscending);
            }
            int position = collector.compareWithPage(bit, termKey);
            if (position < 0) {
                // The row's key is the term's or an earlier one.
                rowSet.bits().clear(bit);
            } else if (position == 0) {
                drainRow(rowSet, bit, collector);
            }
            return position <= 0;
        }
    }
}
