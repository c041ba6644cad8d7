package io.tidemark.cli.importer;

import com.google.common.collect.Streams;
import io.tidemark.api.Limits;
import io.tidemark.cli.exporter.RenewedPin;
import io.tidemark.client.GetRequest;
import io.tidemark.client.ScanRequest;
import io.tidemark.client.ScanResponse;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.VersionedDelete;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Reads the collection that an import writes. */
public interface StoredCollection {
    List<StoredDocument> getDocuments(GetRequest request);

    /** Returns a snapshot that has every acknowledged write. */
    long getLatestTs();

    /** Returns whether a return to an earlier backup or an accepted loss has followed the commit at {@code commitTs}. */
    boolean mayHaveLostCommit(long commitTs);

    /** Only the message tells these causes of {@code snapshot_expired} from the end of the log's retention. */
    static boolean describesLostHistory(String message) {
        return message.contains("is not in the cluster's history") || message.contains("do not show the loss");
    }

    /** Reads the whole collection, because only a scan returns the versions of deleted ids. */
    void scanDeletes(Consumer<VersionedDelete> sink);

    /**
     * Lazily reads the versions of the documents and deletes, in an unspecified order. A document without one gives 0. The
     * caller must close the stream.
     */
    Stream<Long> scanVersions();

    static Stream<Long> listVersions(List<StoredDocument> documents, List<VersionedDelete> deletes) {
        return Stream.concat(
                documents.stream().map(document -> Objects.requireNonNullElse(document.version(), 0L)),
                deletes.stream().map(VersionedDelete::version));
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
        private static final Duration PIN_TTL = Duration.ofMinutes(1);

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

        @Override
        public void scanDeletes(Consumer<VersionedDelete> sink) {
            try (Stream<ScanResponse> pages = scanPages()) {
                pages.forEach(page -> page.deletes().forEach(sink));
            }
        }

        @Override
        public Stream<Long> scanVersions() {
            return scanPages().flatMap(page -> listVersions(page.documents(), page.deletes()));
        }

        /** Pins the latest snapshot until the stream is closed. */
        private Stream<ScanResponse> scanPages() {
            // The scan can outlast snapshot_retention. It fails if its snapshot expires, so pin warnings are dropped.
            RenewedPin pin = new RenewedPin(client, null, PIN_TTL, _ -> {});
            ScanRequest request =
                    ScanRequest.DEFAULT.withSnapshotTs(pin.getSnapshotTs()).withTimeoutMs(Limits.MAX_TIMEOUT_MS);
            return Streams.stream(client.scanPages(name, request)).onClose(pin::close);
        }
    }
}
