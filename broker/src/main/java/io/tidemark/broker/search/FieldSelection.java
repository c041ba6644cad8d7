package io.tidemark.broker.search;

import io.tidemark.api.AttributeSelector;
import io.tidemark.api.proto.StoredDocument;
import java.util.Set;

/** The stored fields that a response returns. {@code attributeNames} matters only without {@code hasAllAttributes}. */
public record FieldSelection(boolean hasText, boolean hasAllAttributes, Set<String> attributeNames, boolean hasVector) {
    public static final FieldSelection ALL = new FieldSelection(true, true, Set.of(), true);
    public static final FieldSelection SEARCH_DEFAULT = new FieldSelection(true, true, Set.of(), false);
    static final FieldSelection ATTRIBUTES = new FieldSelection(false, true, Set.of(), false);

    public boolean hasAttributes() {
        return hasAllAttributes || !attributeNames.isEmpty();
    }

    /** Drops the fields that are not selected, so that they use no memory. */
    StoredDocument trimDocument(StoredDocument document) {
        if (hasText && hasAllAttributes && (hasVector || document.getVector().isEmpty())) {
            return document;
        }
        StoredDocument.Builder trimmed = document.toBuilder();
        if (!hasText) {
            trimmed.clearText();
        }
        if (!hasAttributes()) {
            trimmed.clearAttributes();
        } else if (!hasAllAttributes) {
            trimmed.setAttributes(AttributeSelector.selectAttributes(document.getAttributes(), attributeNames));
        }
        return (hasVector ? trimmed : trimmed.clearVector()).build();
    }
}
