package io.tidemark.client;

import java.util.List;

/** A page of the change feed: complete and in commit order up to {@code throughTs}. */
public record ChangesResponse(List<Change> changes, long throughTs) {
    /** One committed write request. */
    public record Change(long commitTs, List<Document> upserts, List<String> deletes) {}
}
