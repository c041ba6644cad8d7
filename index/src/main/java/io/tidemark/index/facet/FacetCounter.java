package io.tidemark.index.facet;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.tidemark.api.FacetLimits;
import io.tidemark.api.proto.Facet;
import io.tidemark.api.proto.Value;
import io.tidemark.index.attribute.AttributeIterator;
import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.attribute.FieldIndex;
import io.tidemark.index.attribute.FieldPostings;
import io.tidemark.index.filter.AttributeIndex;
import io.tidemark.index.spi.RowSet;
import io.tidemark.index.spi.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts the rows that have each value of one field. The rows must stay open until {@link #toFacet}. Not thread-safe. */
public final class FacetCounter implements RowCounter {
    private final String field;
    private final List<byte[]> prefixes = new ArrayList<>();
    /** Sorted, because users can choose values with one hash code. */
    private final Map<ByteString, ValueCount> countsByTerm =
            new TreeMap<>(ByteString.unsignedLexicographicalComparator());

    private final Facet.Builder facet = Facet.newBuilder();
    private long stringBytes;

    public FacetCounter(String field) {
        this.field = field;
        facet.setField(field);
        for (byte type = AttributeTerms.STRING; type <= AttributeTerms.BOOLEAN; type++) {
            prefixes.add(AttributeTerms.encodePrefix(field, type));
        }
        prefixes.add(AttributeTerms.encodePrefix(field, AttributeTerms.DECIMAL));
    }

    /** Throws {@code invalid_request} once the field has too many distinct values. */
    @Override
    public void countRows(RowSet rowSet) {
        AttributeIndex index = rowSet.rows().getAttributeIndex();
        for (byte[] prefix : prefixes) {
            if (index == null) {
                RowSet.visitBits(rowSet.bits(), bit -> {
                    countRow(rowSet.rows(), rowSet.getSourceRow(bit), prefix);
                    return true;
                });
            } else {
                countColumn(index, prefix, rowSet);
            }
        }
    }

    private void countColumn(AttributeIndex index, byte[] prefix, RowSet rowSet) {
        FieldIndex fieldIndex = index.findField(prefix);
        if (fieldIndex == null) {
            return;
        }
        FieldPostings postings = fieldIndex.postings();
        OrdinalCounter.countOrdinals(fieldIndex, rowSet, (ordinal, rowCount) -> {
            byte[] term = fieldIndex.readTerm(prefix, ordinal);
            // Only a long string is read from a row.
            int row = term.length - prefix.length > AttributeTerms.MAX_STRING_BYTES
                    ? postings.getFirstRow(postings.slicePostings(ordinal, ordinal + 1))
                    : -1;
            findCount(ByteString.copyFrom(term), rowSet.rows(), row).rowCount += rowCount;
        });
    }

    /**
     * Throws {@code invalid_request} if the values are too large together.
     *
     * @param deadlineCheck runs before each row is read, and throws if the caller no longer waits
     */
    @Override
    public Facet toFacet(Runnable deadlineCheck) {
        for (Map.Entry<ByteString, ValueCount> entry : countsByTerm.entrySet()) {
            ValueCount count = entry.getValue();
            Value value = AttributeTerms.decodeValue(entry.getKey().toByteArray());
            if (value != null) {
                addValue(value, count);
            } else if (!count.isAdded) {
                deadlineCheck.run();
                addLongStrings(count.rows, count.row);
            }
        }
        return facet.build();
    }

    private void addValue(Value value, ValueCount count) {
        count.isAdded = true;
        facet.addValues(value).addCounts(count.rowCount);
        stringBytes += value.getStringValueBytes().size();
        FacetLimits.checkFacet(field, facet.getValuesCount(), stringBytes);
    }

    @SuppressWarnings("ReferenceEquality")
    private void countRow(Rows rows, int row, byte[] prefix) {
        byte[] terms = rows.getAttributeTerms(row);
        for (int start = AttributeTerms.findTerm(terms, 0, prefix); start >= 0; ) {
            int end = AttributeTerms.findTermEnd(terms, start);
            ValueCount count = findCount(ByteString.copyFrom(terms, start + 1, end - start - 1), rows, row);
            // An array can repeat an element.
            if (count.rowCount == 0 || count.rows != rows || count.row != row) {
                count.rowCount++;
                count.rows = rows;
                count.row = row;
            }
            start = AttributeTerms.findTerm(terms, end, prefix);
        }
    }

    private ValueCount findCount(ByteString term, Rows rows, int row) {
        ValueCount count = countsByTerm.computeIfAbsent(term, _ -> new ValueCount(rows, row));
        FacetLimits.checkFacet(field, countsByTerm.size(), 0);
        return count;
    }

    /** A long string is not indexed whole, so it is read from a row that has it, together with all its others. */
    private void addLongStrings(Rows rows, int row) {
        AttributeIterator attributes = new AttributeIterator(rows.getAttributes(row));
        checkState(attributes.advanceToName(ByteString.copyFromUtf8(field)), "Row %s lacks the field %s", row, field);
        Value stored = attributes.decodeValue();
        for (String string :
                stored.hasStringList() ? stored.getStringList().getValuesList() : List.of(stored.getStringValue())) {
            Value value = Value.newBuilder().setStringValue(string).build();
            if (value.getStringValueBytes().size() > AttributeTerms.MAX_STRING_BYTES) {
                ValueCount count = countsByTerm.get(ByteString.copyFrom(prefixes.get(AttributeTerms.STRING))
                        .concat(ByteString.copyFrom(AttributeTerms.encodeKey(value))));
                if (count != null && !count.isAdded) {
                    addValue(value, count);
                }
            }
        }
    }

    /** The number of rows with one value, and one of those rows. */
    private static final class ValueCount {
        Rows rows;
        int row;
        long rowCount;
        boolean isAdded;

        ValueCount(Rows rows, int row) {
            this.rows = rows;
            this.row = row;
        }
    }
}
