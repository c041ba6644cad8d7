package io.tidemark.verifier.reference;

import io.tidemark.client.DenseVector;
import io.tidemark.client.StoredDocument;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One upsert of a document. */
record DocumentVersion(
        String id,
        long commitTs,
        String text,
        Map<String, Object> attributes,
        @Nullable Long version,
        @Nullable DenseVector vector) {
    /** Ascending UTF-8 bytes, which differs from String order above U+FFFF. */
    static final Comparator<String> ID_ORDER = (left, right) ->
            Arrays.compareUnsigned(left.getBytes(StandardCharsets.UTF_8), right.getBytes(StandardCharsets.UTF_8));

    StoredDocument toStoredDocument() {
        return new StoredDocument(id, commitTs, text, attributes, version, vector);
    }
}
