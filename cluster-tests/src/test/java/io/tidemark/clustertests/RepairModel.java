package io.tidemark.clustertests;

import io.tidemark.client.Document;
import io.tidemark.client.Patch;
import io.tidemark.client.VersionedDelete;
import io.tidemark.client.WriteRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The expected content of one collection under writes and accepted losses. */
final class RepairModel {
    private record Row(Document document, long commitTs) {}

    private final Map<String, Row> rowsById = new HashMap<>();
    private final Map<String, Long> versionsById = new HashMap<>();
    private final Map<String, Long> firstVersionTsById = new HashMap<>();

    /** Returns the commit timestamp of the first applied operation with a version on one of {@code documents}. */
    long findFirstVersionTs(List<Document> documents) {
        return documents.stream()
                .mapToLong(document -> firstVersionTsById.getOrDefault(document.id(), Long.MAX_VALUE))
                .min()
                .orElseThrow();
    }

    void applyRequest(WriteRequest request, long commitTs) {
        for (Document document : request.upserts()) {
            if (recordVersion(document.id(), document.version(), 1)) {
                rowsById.put(document.id(), new Row(document, commitTs));
            }
        }
        for (String id : request.deletes()) {
            if (recordVersion(id, request.deleteVersions().get(id), 0)) {
                rowsById.remove(id);
            }
        }
        versionsById.keySet().forEach(id -> firstVersionTsById.putIfAbsent(id, commitTs));
        for (Patch patch : request.patches()) {
            rowsById.computeIfPresent(patch.id(), (id, row) -> {
                Map<String, Object> attributes = new HashMap<>(row.document().attributes());
                attributes.putAll(patch.attributes());
                return new Row(new Document(id, row.document().text(), attributes), commitTs);
            });
        }
    }

    /** Removes the documents that {@code isLost} selects by id and commit timestamp, with their versions, and returns them. */
    List<Document> removeDocuments(BiPredicate<String, Long> isLost) {
        List<Document> lost = rowsById.values().stream()
                .filter(row -> isLost.test(row.document().id(), row.commitTs()))
                .map(this::getDocument)
                .toList();
        for (Document document : lost) {
            rowsById.remove(document.id());
            versionsById.remove(document.id());
        }
        return lost;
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

    private Document getDocument(Row row) {
        return row.document().withVersion(versionsById.get(row.document().id()));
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
