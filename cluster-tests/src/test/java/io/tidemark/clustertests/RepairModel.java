package io.tidemark.clustertests;

import io.tidemark.client.Document;
import io.tidemark.client.Patch;
import io.tidemark.client.VersionedDelete;
import io.tidemark.client.WriteRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The expected content of one collection. */
final class RepairModel {

    private final Map<String, Document> rowsById = new HashMap<>();
    private final Map<String, Long> versionsById = new HashMap<>();
    private final Map<String, Long> commitTimestampsById = new HashMap<>();

    /** A recovery gives every document a new {@code commit_ts}, so no earlier one meets a condition. */
    void recordRecovery() {
        commitTimestampsById.clear();
    }

    /** Returns 0 if the id has had no write since the start or the last recovery. */
    long getLastCommitTs(String id) {
        return commitTimestampsById.getOrDefault(id, 0L);
    }

    void applyRequest(long commitTs, WriteRequest request) {
        for (Document document : request.upserts()) {
            if (recordVersion(document.id(), document.version(), 1)) {
                rowsById.put(document.id(), document);
                commitTimestampsById.put(document.id(), commitTs);
            }
        }
        for (String id : request.deletes()) {
            if (isConditionMet(id, request.deleteConditions().get(id))
                    && recordVersion(id, request.deleteVersions().get(id), 0)) {
                rowsById.remove(id);
            }
        }
        for (Patch patch : request.patches()) {
            rowsById.computeIfPresent(patch.id(), (id, row) -> {
                if (!isConditionMet(id, patch.ifCommitTs())) {
                    return row;
                }
                commitTimestampsById.put(id, commitTs);
                Map<String, Object> attributes = new HashMap<>(row.attributes());
                attributes.putAll(patch.attributes());
                return new Document(id, row.text(), attributes);
            });
        }
    }

    /** Returns the documents and versioned deletes of a scan. */
    Set<Object> getContent() {
        Set<Object> content = new HashSet<>();
        rowsById.values().forEach(row -> content.add(getDocument(row)));
        versionsById.forEach((id, version) -> {
            if (!rowsById.containsKey(id)) {
                content.add(new VersionedDelete(id, version));
            }
        });
        return content;
    }

    private Document getDocument(Document row) {
        return row.withVersion(versionsById.get(row.id()));
    }

    private boolean isConditionMet(String id, @Nullable Long ifCommitTs) {
        return ifCommitTs == null || ifCommitTs.equals(commitTimestampsById.get(id));
    }

    /** Returns false if the operation does not apply. */
    private boolean recordVersion(String id, @Nullable Long version, int minIncrement) {
        if (version == null) {
            return true;
        }
        boolean applies = version >= versionsById.getOrDefault(id, -1L) + minIncrement;
        if (applies) {
            versionsById.put(id, version);
        }
        return applies;
    }
}
