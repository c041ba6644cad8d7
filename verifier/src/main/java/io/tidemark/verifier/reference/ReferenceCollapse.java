package io.tidemark.verifier.reference;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Decides which documents of a ranking {@code collapse} keeps. */
final class ReferenceCollapse {
    static final int MAX_HIT_COUNT = 10_000;

    private final String field;
    private final Set<String> ids = new HashSet<>();
    private final Set<Object> keptValues = new HashSet<>();

    ReferenceCollapse(String field) {
        this.field = field;
    }

    /** Returns true for a new document that shares no value with a kept one. */
    boolean keepDocument(String id, Map<String, Object> attributes) {
        List<Object> values = ReferenceValues.streamScalars(attributes.get(field))
                .map(ReferenceValues::normalizeScalar)
                .toList();
        if (!ids.add(id) || values.stream().anyMatch(keptValues::contains)) {
            return false;
        }
        keptValues.addAll(values);
        return true;
    }
}
