package io.tidemark.client;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One search result. A lane that did not rank the hit is null. */
public record Hit(
        String id,
        long commitTs,
        float score,
        String text,
        Map<String, Object> attributes,
        @Nullable LaneEntry keyword,
        @Nullable LaneEntry vector) {
    public Hit {
        attributes = Attributes.normalizeAttributes(attributes);
    }

    /** The rank (from 1) and the score of a hit in one lane. */
    public record LaneEntry(int rank, float score) {}
}
