package io.tidemark.index.facet;

import io.tidemark.api.AttributeTypes;
import io.tidemark.api.proto.FieldProbe;
import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.attribute.FieldIndex;
import io.tidemark.index.filter.AttributeIndex;
import io.tidemark.index.spi.Rows;
import java.util.function.IntPredicate;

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
        if (type == AttributeTypes.NONE) {
            type = findAnyType(probe.getField(), AttributeTypes.ALL & ~probe.getExpectedTypes());
        }
        return type != AttributeTypes.NONE ? type : findAnyType(probe.getField(), AttributeTypes.EMPTY_ARRAY);
    }

    private int findAnyType(String field, int types) {
        for (byte termType = AttributeTerms.STRING; termType <= AttributeTerms.DECIMAL; termType++) {
            int type = switch (termType) {
                case AttributeTerms.EMPTY_ARRAY -> AttributeTypes.EMPTY_ARRAY;
                case AttributeTerms.INTEGER, AttributeTerms.DECIMAL -> AttributeTypes.NUMBER;
                case AttributeTerms.BOOLEAN -> AttributeTypes.BOOLEAN;
                default -> AttributeTypes.STRING;
            };
            if ((types & type) != 0 && hasLiveRow(AttributeTerms.encodePrefix(field, termType))) {
                return type;
            }
        }
        return AttributeTypes.NONE;
    }

    private boolean hasLiveRow(byte[] prefix) {
        for (Rows rows : sources) {
            if (hasLiveRow(rows, prefix)) {
                return true;
            }
        }
        deadlineCheck.run();
        return false;
    }

    private boolean hasLiveRow(Rows rows, byte[] prefix) {
        IntPredicate isVisible = row -> rows.isVisible(row, snapshotTs);
        AttributeIndex index = rows.getAttributeIndex();
        if (index == null) {
            return HeadFieldFinder.hasMatchingRow(
                    rows, prefix, isVisible.and(row -> rows.getCollectionId(row) == collectionId), deadlineCheck);
        }
        FieldIndex field = index.findField(prefix);
        return field != null && field.column().hasMatchingRow(rows.getRange(collectionId), isVisible);
    }
}
