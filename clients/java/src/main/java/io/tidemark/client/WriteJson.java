package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The JSON form of a write request and of a change, in which a delete is an id or an object. */
record WriteJson(
        @Nullable Long commitTs,
        @Nullable List<Document> upserts,
        @Nullable List<Object> deletes,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
        List<Patch> patches,

        @Nullable Integer timeoutMs,
        @Nullable Long commitDeadlineTs) {
    record Delete(
            String id, @Nullable Long version, @Nullable Long ifCommitTs) {}

    static WriteJson fromRequest(@Nullable Long commitTs, WriteRequest request) {
        List<Object> deletes = new ArrayList<>();
        for (String id : request.deletes()) {
            Long version = request.deleteVersions().get(id);
            Long ifCommitTs = request.deleteConditions().get(id);
            deletes.add(version == null && ifCommitTs == null ? id : new Delete(id, version, ifCommitTs));
        }
        return new WriteJson(
                commitTs,
                request.upserts(),
                deletes,
                request.patches(),
                request.timeoutMs(),
                request.commitDeadlineTs());
    }

    WriteRequest toRequest() {
        List<String> ids = new ArrayList<>();
        Map<String, Long> versions = new HashMap<>();
        Map<String, Long> conditions = new HashMap<>();
        for (Object delete : Objects.requireNonNullElse(deletes, List.of())) {
            if (delete instanceof String id) {
                ids.add(id);
            } else {
                Delete fields = Json.MAPPER.convertValue(delete, Delete.class);
                ids.add(fields.id());
                if (fields.version() != null) {
                    versions.put(fields.id(), fields.version());
                }
                if (fields.ifCommitTs() != null) {
                    conditions.put(fields.id(), fields.ifCommitTs());
                }
            }
        }
        return new WriteRequest(
                Objects.requireNonNullElse(upserts, List.of()),
                ids,
                versions,
                conditions,
                Objects.requireNonNullElse(patches, List.of()),
                timeoutMs,
                commitDeadlineTs);
    }
}
