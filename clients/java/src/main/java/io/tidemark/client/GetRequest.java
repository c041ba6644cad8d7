package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A look-up of documents by id. Null fields take the server's defaults. */
public record GetRequest(
        List<String> ids,
        @Nullable Long minTs,
        @Nullable Long snapshotTs,
        @Nullable List<String> fields,
        @Nullable Integer timeoutMs) {
    @JsonCreator
    public GetRequest {
        ids = List.copyOf(ids);
        fields = fields == null ? null : List.copyOf(fields);
    }

    public GetRequest(List<String> ids, @Nullable Long minTs, @Nullable Long snapshotTs) {
        this(ids, minTs, snapshotTs, null, null);
    }

    public static GetRequest of(List<String> ids) {
        return new GetRequest(ids, null, null);
    }

    public GetRequest withMinTs(long minTs) {
        return new GetRequest(ids, minTs, snapshotTs, fields, timeoutMs);
    }

    public GetRequest withSnapshotTs(long snapshotTs) {
        return new GetRequest(ids, minTs, snapshotTs, fields, timeoutMs);
    }

    public GetRequest withFields(@Nullable List<String> fields) {
        return new GetRequest(ids, minTs, snapshotTs, fields, timeoutMs);
    }

    public GetRequest withTimeoutMs(int timeoutMs) {
        return new GetRequest(ids, minTs, snapshotTs, fields, timeoutMs);
    }
}
