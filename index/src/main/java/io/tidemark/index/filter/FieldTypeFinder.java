package io.tidemark.index.filter;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.tidemark.api.AttributeTypes;
import io.tidemark.api.proto.FieldProbe;
import io.tidemark.index.spi.Rows;
import java.util.function.Predicate;

/**
 * Finds a type that a field has in a collection's live documents. It stops at the first document with an expected type,
 * which is usually the first row that it tests. See journal/field-types.md.
 *
 * @param sources the heads and segments of any number of partitions; iterated several times, and rarely to the end
 * @param deadlineCheck throws if the caller no longer waits
 */
public record FieldTypeFinder(Iterable<Rows> sources, long collectionId, long snapshotTs, Runnable deadlineCheck) {
    /** Returns one of the field's {@link AttributeTypes}, an expected one if possible, or {@code NONE}. */
    public int findType(FieldProbe probe) {
        int type = findAnyType(probe.getField(), probe.getExpectedTypes());
        return type != AttributeTypes.NONE
                ? type
                : findAnyType(probe.getField(), AttributeTypes.ALL & ~probe.getExpectedTypes());
    }

    private int findAnyType(String field, int types) {
        byte[] fieldPrefix = AttributeTerms.encodeField(field);
        for (int remainingTypes = types; remainingTypes != 0; remainingTypes &= remainingTypes - 1) {
            int type = Integer.lowestOneBit(remainingTypes);
            if (hasIndexedRow(AttributeTerms.appendType(fieldPrefix, type))) {
                return type;
            }
        }
        ByteString name = ByteString.copyFromUtf8(field);
        // Heads go first, because the first scan of a segment reads all of its rows.
        int type = findUnindexedType(name, types, rows -> rows.getAttributeIndex() == null);
        return type != AttributeTypes.NONE || (types & AttributeTypes.STRING) == 0
                ? type
                : findUnindexedType(name, AttributeTypes.STRING, rows -> rows.getAttributeIndex() != null);
    }

    private boolean hasIndexedRow(byte[] typePrefix) {
        for (Rows rows : sources) {
            AttributeIndex index = rows.getAttributeIndex();
            if (index != null
                    && index.hasMatchingRow(
                            typePrefix, rows.getRange(collectionId), row -> rows.isVisible(row, snapshotTs))) {
                return true;
            }
        }
        deadlineCheck.run();
        return false;
    }

    private int findUnindexedType(ByteString name, int types, Predicate<Rows> isSelected) {
        for (Rows rows : Iterables.filter(sources, isSelected::test)) {
            int type = UnindexedAttributes.findAnyType(
                    rows,
                    rows.getRange(collectionId),
                    name,
                    types,
                    row -> rows.isVisible(row, snapshotTs) && rows.getCollectionId(row) == collectionId,
                    deadlineCheck);
            if (type != AttributeTypes.NONE) {
                return type;
            }
        }
        return AttributeTypes.NONE;
    }
}
