package io.tidemark.index.sort;

import com.google.protobuf.ByteString;
import io.tidemark.api.SortKey;
import io.tidemark.api.proto.Value;
import io.tidemark.index.attribute.AttributeIterator;
import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.attribute.FieldIndex;
import io.tidemark.index.filter.AttributeIndex;
import io.tidemark.index.spi.RowSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one field's strings, arrays and booleans for a sort. */
public final class NonNumberField {
    private final ByteString name;
    private final boolean isAscending;

    /** In sort order. */
    private final List<byte[]> prefixes;

    /** Receives the rows of one {@link RowSet}. */
    public interface KeyCollector {
        /** Returns a negative number if the row would precede the page with {@code key}, and a positive one if it would follow it. */
        int compareWithPage(int bit, SortKey key);

        void collectRow(int bit, SortKey key);
    }

    public NonNumberField(String field, boolean isAscending) {
        this.name = ByteString.copyFromUtf8(field);
        this.isAscending = isAscending;
        prefixes = List.of(
                AttributeTerms.encodePrefix(field, AttributeTerms.STRING),
                AttributeTerms.encodePrefix(field, AttributeTerms.BOOLEAN));
    }

    /**
     * Collects, once each, at least the rows that have a value and belong on the page. If the collector reports no row to follow
     * the page, only the rows without a value remain in {@code rowSet}, which must have no row with a number.
     */
    public void drainRows(RowSet rowSet, KeyCollector collector) {
        AttributeIndex index = rowSet.rows().getAttributeIndex();
        if (index == null) {
            RowSet.visitBits(rowSet.bits(), bit -> {
                drainRow(rowSet, bit, collector);
                return true;
            });
            return;
        }
        for (byte[] prefix : prefixes) {
            FieldIndex field = index.findField(prefix);
            if (field != null) {
                new SortedRowScan(field, rowSet, isAscending, new KeyVisitor(field, prefix, rowSet, collector))
                        .visitRows(0, field.dictionary().size());
            }
        }
    }

    /** Reads the key from the row's stored attributes. */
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

    /** Takes the keys from a segment's dictionary, which has only the start of a long string. */
    private final class KeyVisitor implements SortedRowScan.OrdinalVisitor {
        /** Above every byte of UTF-8. */
        private static final ByteString MAX_BYTE = ByteString.copyFrom(new byte[] {-1});

        private final FieldIndex field;
        private final byte[] prefix;
        private final RowSet rowSet;
        private final KeyCollector collector;
        private int currentOrdinal = -1;

        /** The ordinal's key, or for a long string a key that precedes all strings with its start. */
        private SortKey firstKey = SortKey.MISSING;

        /** For a long string, a key that follows all strings with its start. */
        private @Nullable SortKey lastKey;

        KeyVisitor(FieldIndex field, byte[] prefix, RowSet rowSet, KeyCollector collector) {
            this.field = field;
            this.prefix = prefix;
            this.rowSet = rowSet;
            this.collector = collector;
        }

        @Override
        public boolean visitRow(int bit, int ordinal) {
            if (ordinal != currentOrdinal) {
                currentOrdinal = ordinal;
                decodeKeys(field.readTerm(prefix, ordinal));
            }
            int position = collector.compareWithPage(bit, firstKey);
            if (position > 0) {
                return false;
            }
            rowSet.bits().clear(bit);
            if (lastKey == null && position == 0) {
                collector.collectRow(bit, firstKey);
            } else if (lastKey != null && collector.compareWithPage(bit, lastKey) >= 0) {
                drainRow(rowSet, bit, collector);
            }
            return true;
        }

        private void decodeKeys(byte[] term) {
            Value value = AttributeTerms.decodeValue(term);
            if (value != null) {
                firstKey = SortKey.fromValue(value, isAscending);
                lastKey = null;
                return;
            }
            ByteString start = ByteString.copyFrom(term, prefix.length, AttributeTerms.MAX_STRING_BYTES);
            firstKey = SortKey.ofString(isAscending ? start : start.concat(MAX_BYTE));
            lastKey = SortKey.ofString(isAscending ? start.concat(MAX_BYTE) : start);
        }
    }
}
