package io.tidemark.verifier.reference;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;

/** One upsert of a document. */
record DocumentVersion(String id, long commitTs, String text, Map<String, Object> attributes) {
    /** Ascending UTF-8 bytes, which differs from String order above U+FFFF. */
    static final Comparator<String> ID_ORDER = (left, right) ->
            Arrays.compareUnsigned(left.getBytes(StandardCharsets.UTF_8), right.getBytes(StandardCharsets.UTF_8));
}
