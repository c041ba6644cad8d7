package io.tidemark.cli.importer;

import io.tidemark.client.Document;
import io.tidemark.client.VersionedDelete;
import io.tidemark.client.WriteRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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
        Operation.Rank earlierRank = earlier.getRank();
        Operation.Rank laterRank = later.getRank();
        return earlierRank == null || laterRank == null || laterRank.isAbove(earlierRank) ? later : earlier;
    }

    /** Leaves out the attributes that do not fit in an upsert; see {@link DocumentParts}. {@code startTs} precedes the commit. */
    static WriteRequest createRequest(List<Operation> operations, long startTs) {
        List<Document> upserts = new ArrayList<>();
        List<String> deletes = new ArrayList<>();
        List<VersionedDelete> versionedDeletes = new ArrayList<>();
        for (Operation operation : operations) {
            Document document = operation.document();
            if (!operation.isDelete()) {
                upserts.add(new DocumentParts(operation).createUpsert(startTs));
            } else if (document.version() == null) {
                deletes.add(document.id());
            } else {
                versionedDeletes.add(new VersionedDelete(document.id(), document.version()));
            }
        }
        return new WriteRequest(upserts, deletes).plusVersionedDeletes(versionedDeletes);
    }
}
