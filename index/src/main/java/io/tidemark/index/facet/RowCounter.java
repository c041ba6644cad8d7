package io.tidemark.index.facet;

import io.tidemark.api.proto.Facet;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Value;
import io.tidemark.index.spi.RowSet;

/** Computes one facet from the matches of several sources. */
public interface RowCounter {
    static RowCounter createCounter(KeywordRequest request, String field) {
        Value interval = request.getFacetIntervalsMap().get(field);
        return interval == null ? new FacetCounter(field) : new IntervalCounter(field, interval);
    }

    /** Throws {@code invalid_request} once the facet exceeds its limits. */
    void countRows(RowSet rowSet);

    Facet toFacet(Runnable deadlineCheck);
}
