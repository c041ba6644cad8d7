package io.tidemark.verifier.reference;

import io.tidemark.client.DenseVector;
import io.tidemark.client.StoredDocument;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One upsert of a document. */
record DocumentVersion(
        String id,
        long commitTs,
        String text,
        Map<String, Object> attributes,
        @Nullable Long version,
        @Nullable DenseVector vector,
        @Nullable Map<String, String> texts) {
    /** Ascending UTF-8 bytes, which differs from String order above U+FFFF. */
    static final Comparator<String> ID_ORDER = (left, right) ->
            Arrays.compareUnsigned(left.getBytes(StandardCharsets.UTF_8), right.getBytes(StandardCharsets.UTF_8));

    StoredDocument toStoredDocument() {
        return new StoredDocument(id, commitTs, text, attributes, version, vector, texts);
    }

    /** Returns the text of each field, or the plain text. */
    Collection<String> listTexts() {
        return texts == null ? List.of(text) : texts.values();
    }

    DocumentVersion retainTexts(Set<String> names) {
        return new DocumentVersion(
                id, commitTs, text, attributes, version, vector, ReferenceFields.selectTexts(texts, names::contains));
    }
}
