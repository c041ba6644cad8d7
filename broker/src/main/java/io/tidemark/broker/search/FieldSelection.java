package io.tidemark.broker.search;

import io.tidemark.api.AttributeSelector;
import io.tidemark.api.proto.StoredDocument;
import java.util.Set;

/** The stored fields that a response returns. Each set of names matters only if the flag before it is false. */
public record FieldSelection(
        boolean hasAllText,
        Set<String> textNames,
        boolean hasAllAttributes,
        Set<String> attributeNames,
        boolean hasVector) {
    public static final FieldSelection ALL = new FieldSelection(true, Set.of(), true, Set.of(), true);
    public static final FieldSelection SEARCH_DEFAULT = new FieldSelection(true, Set.of(), true, Set.of(), false);
    static final FieldSelection ATTRIBUTES = new FieldSelection(false, Set.of(), true, Set.of(), false);

    public boolean hasText() {
        return hasAllText || !textNames.isEmpty();
    }

    public boolean hasAttributes() {
        return hasAllAttributes || !attributeNames.isEmpty();
    }

    /** Drops the fields that are not selected, so that they use no memory. */
    StoredDocument trimDocument(StoredDocument document) {
        if (hasText() && hasAllAttributes && (hasVector || document.getVector().isEmpty())) {
            return document;
        }
        StoredDocument.Builder trimmed = document.toBuilder();
        if (!hasText()) {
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
