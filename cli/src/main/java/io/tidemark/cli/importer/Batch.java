package io.tidemark.cli.importer;

import io.tidemark.client.Document;
import io.tidemark.client.Patch;
import io.tidemark.client.VersionedDelete;
import io.tidemark.client.WriteRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Operations on distinct ids that have the same effect as the rows that were added, in their order. */
final class Batch {
    private final InputPosition start;
    private final String firstLocation;
    private final Map<String, Operation> operations = new LinkedHashMap<>();
    private int rowCount;
    private long characterCount;

    Batch(InputPosition start, String firstLocation) {
        this.start = start;
        this.firstLocation = firstLocation;
    }

    InputPosition getStart() {
        return start;
    }

    String getFirstLocation() {
        return firstLocation;
    }

    int getRowCount() {
        return rowCount;
    }

    List<Operation> listOperations() {
        return List.copyOf(operations.values());
    }

    long getCharacterCount() {
        return characterCount;
    }

    @Nullable
    Long getVersion(String id) {
        return Objects.requireNonNull(operations.get(id)).document().version();
    }

    /** Returns false if the id has an operation that {@code operation} cannot be merged with: one of them has no version. */
    boolean canAdd(Operation operation) {
        Operation earlier = operations.get(operation.document().id());
        return earlier == null
                || (earlier.document().version() == null)
                        == (operation.document().version() == null);
    }

    void addOperation(Operation operation, long operationCharacterCount) {
        operations.merge(operation.document().id(), operation, Batch::selectWinner);
        rowCount++;
        characterCount += operationCharacterCount;
    }

    private static Operation selectWinner(Operation earlier, Operation later) {
        Long earlierVersion = earlier.document().version();
        Long laterVersion = later.document().version();
        return earlierVersion == null
                        || laterVersion == null
                        || laterVersion > earlierVersion
                        || (later.isDelete() && laterVersion.equals(earlierVersion))
                ? later
                : earlier;
    }

    /** Returns one request, followed by patches for any attributes that do not fit in an upsert. */
    List<WriteRequest> createRequests() {
        List<Document> upserts = new ArrayList<>();
        List<String> deletes = new ArrayList<>();
        List<VersionedDelete> versionedDeletes = new ArrayList<>();
        List<WriteRequest> requests = new ArrayList<>();
        for (Operation operation : operations.values()) {
            Document document = operation.document();
            if (!operation.isDelete()) {
                List<Map<String, Object>> parts = DocumentSize.splitAttributes(document);
                upserts.add(
                        parts.size() == 1
                                ? document
                                : new Document(
                                        document.id(),
                                        document.text(),
                                        parts.getFirst(),
                                        document.version(),
                                        document.vector()));
                for (Map<String, Object> part : parts.subList(1, parts.size())) {
                    requests.add(WriteRequest.ofPatches(
                            List.of(new Patch(document.id(), new LinkedHashMap<String, @Nullable Object>(part)))));
                }
            } else if (document.version() == null) {
                deletes.add(document.id());
            } else {
                versionedDeletes.add(new VersionedDelete(document.id(), document.version()));
            }
        }
        requests.addFirst(new WriteRequest(upserts, deletes).plusVersionedDeletes(versionedDeletes));
        return requests;
    }
}
