package io.tidemark.broker.search;

import io.tidemark.broker.query.HighlightOptions;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The search options that never change the ranking, and may therefore differ between pages. */
public record ResponseOptions(
        FieldSelection fields,
        Aggregation aggregation,
        @Nullable HighlightOptions highlight,
        boolean explains) {

    /** Returns the stored fields that the response, its highlights and its explanations need. */
    FieldSelection getFetchedFields() {
        if (highlight == null && !explains) {
            return fields;
        }
        return new FieldSelection(
                true, Set.of(), fields.hasAllAttributes(), fields.attributeNames(), fields.hasVector() || explains);
    }
}
