package io.tidemark.cli.importer;

import io.tidemark.api.Limits;
import io.tidemark.client.GetRequest;
import io.tidemark.client.ScanRequest;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.VersionedDelete;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Reads the collection that an import writes. */
public interface StoredCollection {
    List<StoredDocument> getDocuments(GetRequest request);

    /** Returns a snapshot that has every acknowledged write. */
    long getLatestTs();

    /** Reads the whole collection, because only a scan returns the versions of deleted ids. */
    void scanDeletes(Consumer<VersionedDelete> sink);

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
        @Override
        public List<StoredDocument> getDocuments(GetRequest request) {
            return client.getDocuments(name, request.withTimeoutMs(Limits.MAX_TIMEOUT_MS))
                    .documents();
        }

        @Override
        public long getLatestTs() {
            return client.getCollection(name).snapshotTs();
        }

        @Override
        public void scanDeletes(Consumer<VersionedDelete> sink) {
            client.scanPages(name, ScanRequest.DEFAULT.withMinTs(getLatestTs()).withTimeoutMs(Limits.MAX_TIMEOUT_MS))
                    .forEach(page -> page.deletes().forEach(sink));
        }
    }
}
