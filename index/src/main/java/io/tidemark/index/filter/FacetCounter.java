package io.tidemark.index.filter;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.FacetLimits;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Facet;
import io.tidemark.api.proto.Value;
import io.tidemark.index.spi.Rows;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Counts the rows that have each value of one field. The rows must stay open until {@link #toFacet()}. Not thread-safe. */
public final class FacetCounter {
    private final String field;
    private final byte[] fieldPrefix;
    private final byte[] maximumTerm;
    private final Map<ByteString, ValueCount> countsByTerm = new HashMap<>();

    public FacetCounter(String field) {
        this.field = field;
        fieldPrefix = AttributeTerms.encodeField(field);
        maximumTerm = Arrays.copyOf(fieldPrefix, fieldPrefix.length + 1);
        maximumTerm[fieldPrefix.length] = Byte.MAX_VALUE; // Above every type.
    }

    /** Throws {@code invalid_request} once the field has too many distinct values. */
    public void countRows(RowSet rowSet) {
        AttributeIndex index = rowSet.selectIndex();
        if (index != null) {
            index.countRows(
                    fieldPrefix,
                    maximumTerm,
                    rowSet.getSourceRow(0),
                    rowSet.bits(),
                    (block, term, rowCount, sampleRow) ->
                            findCount(block.getTerm(term), rowSet.rows(), rowSet.getSourceRow(sampleRow)).rowCount +=
                                    rowCount);
        } else {
            RowSet.visitBits(rowSet.bits(), bit -> {
                countRow(rowSet.rows(), rowSet.getSourceRow(bit));
                return true;
            });
        }
    }

    /** Throws {@code invalid_request} if the values are too large together. */
    public Facet toFacet() {
        Facet.Builder facet = Facet.newBuilder();
        long stringBytes = 0;
        for (Map.Entry<ByteString, ValueCount> entry : countsByTerm.entrySet()) {
            Value value = decodeValue(entry.getKey().toByteArray(), entry.getValue());
            facet.addValues(value).addCounts(entry.getValue().rowCount);
            stringBytes += value.getStringValueBytes().size();
            FacetLimits.checkFacet(field, facet.getValuesCount(), stringBytes);
        }
        return facet.build();
    }

    @SuppressWarnings("ReferenceEquality")
    private void countRow(Rows rows, int row) {
        byte[] terms = rows.getAttributeTerms(row);
        for (int start = AttributeTerms.findTerm(terms, 0, fieldPrefix); start >= 0; ) {
            int end = AttributeTerms.findTermEnd(terms, start);
            ValueCount count = findCount(ByteString.copyFrom(terms, start + 1, end - start - 1), rows, row);
            // An array can repeat an element.
            if (count.rowCount == 0 || count.rows != rows || count.row != row) {
                count.rowCount++;
                count.rows = rows;
                count.row = row;
            }
            start = AttributeTerms.findTerm(terms, end, fieldPrefix);
        }
    }

    private ValueCount findCount(ByteString term, Rows rows, int row) {
        ValueCount count = countsByTerm.computeIfAbsent(term, _ -> new ValueCount(rows, row));
        FacetLimits.checkFacet(field, countsByTerm.size(), 0);
        return count;
    }

    /** A long string is indexed as a digest, so it is read from a row that has it. */
    private Value decodeValue(byte[] term, ValueCount count) {
        Value value = AttributeTerms.decodeValue(term);
        if (value != null) {
            return value;
        }
        try {
            return Attributes.parseFrom(count.rows.getAttributes(count.row)).getEntriesList().stream()
                    .filter(attribute -> attribute.getName().equals(field))
                    .flatMap(attribute -> listScalars(attribute.getValue()))
                    .filter(scalar -> Arrays.equals(AttributeTerms.encodeTerm(field, scalar), term))
                    .findFirst()
                    .orElseThrow();
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("Row " + count.row + " has malformed attributes", exception);
        }
    }

    private static Stream<Value> listScalars(Value value) {
        return value.hasStringList()
                ? value.getStringList().getValuesList().stream()
                        .map(element ->
                                Value.newBuilder().setStringValue(element).build())
                : Stream.of(value);
    }

    /** The number of rows with one value, and one of those rows. */
    private static final class ValueCount {
        Rows rows;
        int row;
        long rowCount;

        ValueCount(Rows rows, int row) {
            this.rows = rows;
            this.row = row;
        }
    }
}
