package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Upserts and deletes that commit atomically. An id may appear once. */
public record WriteRequest(
        List<Document> upserts,
        List<String> deletes,
        @Nullable Integer timeoutMs) {
    @JsonCreator
    public WriteRequest {
        upserts = List.copyOf(upserts);
        deletes = List.copyOf(deletes);
    }

    public WriteRequest(List<Document> upserts, List<String> deletes) {
        this(upserts, deletes, null);
    }

    public static WriteRequest ofUpserts(List<Document> upserts) {
        return new WriteRequest(upserts, List.of());
    }

    public static WriteRequest ofDeletes(List<String> deletes) {
        return new WriteRequest(List.of(), deletes);
    }

    public WriteRequest withTimeoutMs(int timeoutMs) {
        return new WriteRequest(upserts, deletes, timeoutMs);
    }
}
