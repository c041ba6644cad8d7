package io.tidemark.verifier.reference;

import io.tidemark.client.StoredDocument;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The effect of a request's {@code fields}. */
public final class ReferenceFields {
    static final List<String> SEARCH_DEFAULT = List.of("text", "attributes");

    private ReferenceFields() {}

    /** A null {@code fields} selects the whole document. */
    public static StoredDocument selectFields(StoredDocument document, @Nullable List<String> fields) {
        if (fields == null) {
            return document;
        }
        Map<String, Object> attributes = new LinkedHashMap<>(document.attributes());
        attributes.keySet().removeIf(name -> !fields.contains("attributes") && !fields.contains("attributes." + name));
        boolean hasAllText = fields.contains("text") || fields.contains("texts");
        Map<String, String> namedTexts = fields.stream().anyMatch(field -> field.startsWith("texts."))
                ? selectTexts(document.texts(), name -> fields.contains("texts." + name))
                : null;
        return new StoredDocument(
                document.id(),
                document.commitTs(),
                hasAllText ? document.text() : "",
                attributes,
                document.version(),
                fields.contains("vector") ? document.vector() : null,
                hasAllText ? document.texts() : namedTexts);
    }

    static Map<String, String> selectTexts(@Nullable Map<String, String> texts, Predicate<String> isSelected) {
        Map<String, String> selected = new LinkedHashMap<>(texts == null ? Map.of() : texts);
        selected.keySet().removeIf(isSelected.negate());
        return selected;
    }
}
