package io.tidemark.cli.importer;

import io.tidemark.api.Limits;
import io.tidemark.client.ChangesResponse;
import io.tidemark.client.GetRequest;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Reads the collection that an import writes. */
public interface StoredCollection {
    List<StoredDocument> getDocuments(GetRequest request);

    /** Returns the page of the change feed after {@code afterTs}. */
    ChangesResponse getChanges(long afterTs);

    /** Returns a snapshot that has every acknowledged write. */
    long getLatestTs();

    /** Returns whether a return to an earlier backup or an accepted loss has followed the commit at {@code commitTs}. */
    boolean mayHaveLostCommit(long commitTs);

    /** Only the message tells these causes of {@code snapshot_expired} from the end of the log's retention. */
    static boolean describesLostHistory(String message) {
        return message.contains("is not in the cluster's history") || message.contains("do not show the loss");
    }

    /** Throws {@code failure} unless the snapshot or the feed position of a read has expired. */
    static void requireExpiry(TidemarkClientException failure) {
        if (!failure.getCode().equals("snapshot_expired")) {
            throw failure;
        }
    }

    /** Returns the live documents of {@code operations} by id. */
    default Map<String, StoredDocument> getDocumentsById(
            List<Operation> operations, UnaryOperator<GetRequest> requestOptions) {
        Map<String, StoredDocument> documents = new HashMap<>();
        if (!operations.isEmpty()) {
            GetRequest request =
                    GetRequest.of(operations.stream().map(Operation::getId).toList());
            getDocuments(requestOptions.apply(request)).forEach(document -> documents.put(document.id(), document));
        }
        return documents;
    }

    /** A collection of a running cluster. */
    record Remote(TidemarkClient client, String name) implements StoredCollection {
        private static final int CHANGE_PAGE_SIZE = 1000;

        @Override
        public List<StoredDocument> getDocuments(GetRequest request) {
            return client.getDocuments(name, request.withTimeoutMs(Limits.MAX_TIMEOUT_MS))
                    .documents();
        }

        @Override
        public ChangesResponse getChanges(long afterTs) {
            return client.getChanges(name, afterTs, CHANGE_PAGE_SIZE);
        }

        @Override
        public long getLatestTs() {
            return client.getCollection(name).snapshotTs();
        }

        @Override
        public boolean mayHaveLostCommit(long commitTs) {
            try {
                client.checkChangesReadable(name, commitTs);
                return false;
            } catch (TidemarkClientException failure) {
                return switch (failure.getCode()) {
                    case "snapshot_expired" ->
                        describesLostHistory(failure.getError().message());
                    // CollectionImport reports a drop.
                    case "collection_not_found" -> false;
                    default -> throw failure;
                };
            }
        }
    }
}
