package io.tidemark.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A look-up of documents by id. */
public record GetRequest(
        List<String> ids, @Nullable Long minTs, @Nullable Long snapshotTs) {
    public static GetRequest of(List<String> ids) {
        return new GetRequest(ids, null, null);
    }

    public GetRequest withMinTs(long minTs) {
        return new GetRequest(ids, minTs, snapshotTs);
    }

    public GetRequest withSnapshotTs(long snapshotTs) {
        return new GetRequest(ids, minTs, snapshotTs);
    }
}
