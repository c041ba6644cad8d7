package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Upserts, deletes and patches that commit atomically. An id may appear once.
 *
 * @param deleteVersions the versions of those {@code deletes} that have one
 * @param deleteConditions the {@code if_commit_ts} of those {@code deletes} that have one
 * @param commitDeadlineTs the request commits at or before this timestamp, or never, even if no response arrives;
 *     if null, the client sets it to about {@code timeoutMs} after the attempt
 */
public record WriteRequest(
        List<Document> upserts,
        List<String> deletes,
        Map<String, Long> deleteVersions,
        Map<String, Long> deleteConditions,
        List<Patch> patches,
        @Nullable Integer timeoutMs,
        @Nullable Long commitDeadlineTs) {
    public WriteRequest {
        upserts = List.copyOf(upserts);
        deletes = List.copyOf(deletes);
        // Map.copyOf takes quadratic time for ids with equal hashes.
        deleteVersions = Collections.unmodifiableMap(new HashMap<>(deleteVersions));
        deleteConditions = Collections.unmodifiableMap(new HashMap<>(deleteConditions));
        patches = List.copyOf(patches);
    }

    public WriteRequest(
            List<Document> upserts,
            List<String> deletes,
            Map<String, Long> deleteVersions,
            List<Patch> patches,
            @Nullable Integer timeoutMs,
            @Nullable Long commitDeadlineTs) {
        this(upserts, deletes, deleteVersions, Map.of(), patches, timeoutMs, commitDeadlineTs);
    }

    public WriteRequest(
            List<Document> upserts,
            List<String> deletes,
            Map<String, Long> deleteVersions,
            List<Patch> patches,
            @Nullable Integer timeoutMs) {
        this(upserts, deletes, deleteVersions, patches, timeoutMs, null);
    }

    public WriteRequest(List<Document> upserts, List<String> deletes, @Nullable Integer timeoutMs) {
        this(upserts, deletes, Map.of(), List.of(), timeoutMs);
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

    public static WriteRequest ofPatches(List<Patch> patches) {
        return ofUpserts(List.of()).withPatches(patches);
    }

    public static WriteRequest ofVersionedDeletes(List<VersionedDelete> deletes) {
        return ofUpserts(List.of()).plusVersionedDeletes(deletes);
    }

    public static WriteRequest ofConditionalDeletes(List<ConditionalDelete> deletes) {
        return ofUpserts(List.of()).plusConditionalDeletes(deletes);
    }

    public WriteRequest withPatches(List<Patch> patches) {
        return new WriteRequest(
                upserts, deletes, deleteVersions, deleteConditions, patches, timeoutMs, commitDeadlineTs);
    }

    /** Returns this request with {@code added} after its deletes. */
    public WriteRequest plusVersionedDeletes(List<VersionedDelete> added) {
        List<String> ids = new ArrayList<>(deletes);
        Map<String, Long> versions = new HashMap<>(deleteVersions);
        for (VersionedDelete delete : added) {
            ids.add(delete.id());
            versions.put(delete.id(), delete.version());
        }
        return new WriteRequest(upserts, ids, versions, deleteConditions, patches, timeoutMs, commitDeadlineTs);
    }

    /** Returns this request with {@code added} after its deletes. */
    public WriteRequest plusConditionalDeletes(List<ConditionalDelete> added) {
        List<String> ids = new ArrayList<>(deletes);
        Map<String, Long> conditions = new HashMap<>(deleteConditions);
        for (ConditionalDelete delete : added) {
            ids.add(delete.id());
            conditions.put(delete.id(), delete.ifCommitTs());
        }
        return new WriteRequest(upserts, ids, deleteVersions, conditions, patches, timeoutMs, commitDeadlineTs);
    }

    public WriteRequest withTimeoutMs(int timeoutMs) {
        return new WriteRequest(
                upserts, deletes, deleteVersions, deleteConditions, patches, timeoutMs, commitDeadlineTs);
    }

    public WriteRequest withCommitDeadlineTs(long commitDeadlineTs) {
        return new WriteRequest(
                upserts, deletes, deleteVersions, deleteConditions, patches, timeoutMs, commitDeadlineTs);
    }

    @JsonValue
    WriteJson toJson() {
        return WriteJson.fromRequest(null, this);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static WriteRequest fromJson(WriteJson json) {
        return json.toRequest();
    }
}
