package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.TextFields;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.StatisticsRequest;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.broker.snapshot.SnapshotRequest;
import io.tidemark.query.Deadline;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Reads that need only the keyword lane: documents by id, scans, and document counts. */
public final class DocumentService {
    private static final List<Lane> LANES = List.of(Lane.KEYWORD);

    private final ClusterView view;
    private final ReadOpener opener;
    private final CollectionScanner scanner;

    public DocumentService(ClusterView view, ReadOpener opener) {
        this.view = view;
        this.opener = opener;
        this.scanner = new CollectionScanner(opener, new CursorCodec(view.getCursorKey()));
    }

    public Documents getDocuments(String name, GetRequest request, Deadline deadline, Reservation memory) {
        return opener.retryAfterDrop(name, deadline, () -> {
            try (SnapshotRead read = opener.openRead(
                    name,
                    request.snapshot(),
                    LANES,
                    /* isExpensive= */ false,
                    deadline,
                    collection -> listPartitions(collection, request.ids()))) {
                return new Documents(
                        read.getSnapshotTs(),
                        read.createFetcher(request.fields()).fetchDocuments(request.ids(), memory),
                        request.fields());
            }
        });
    }

    /**
     * Passes the live documents among {@code ids}, with only the size of their text and vector, to {@code visitor} on behalf of a write.
     * Returns the snapshot's timestamp.
     */
    public long visitAttributes(
            String name,
            List<ByteString> ids,
            SnapshotRequest snapshot,
            Deadline deadline,
            Consumer<StoredDocument> visitor) {
        return visitDocuments(
                name,
                ids,
                snapshot,
                deadline,
                read -> new DocumentFetcher(
                        read,
                        FieldSelection.ATTRIBUTES,
                        TextFields.ALL_FIELDS,
                        /* includesDeleted= */ false,
                        /* measuresContent= */ true,
                        List.of()),
                visitor);
    }

    /** Passes the live documents among {@code ids}, and the deleted ids that have a version, to {@code visitor}. */
    public void visitStates(
            String name,
            List<ByteString> ids,
            SnapshotRequest snapshot,
            Deadline deadline,
            Consumer<StoredDocument> visitor) {
        var _ = visitDocuments(
                name,
                ids,
                snapshot,
                deadline,
                read -> new DocumentFetcher(
                        read,
                        FieldSelection.ALL,
                        TextFields.ALL_FIELDS,
                        /* includesDeleted= */ true,
                        /* measuresContent= */ false,
                        List.of()),
                visitor);
    }

    private long visitDocuments(
            String name,
            List<ByteString> ids,
            SnapshotRequest snapshot,
            Deadline deadline,
            Function<SnapshotRead, DocumentFetcher> fetcherFactory,
            Consumer<StoredDocument> visitor) {
        return opener.retryAfterDrop(name, deadline, () -> {
            try (SnapshotRead read = opener.openRead(
                    name,
                    snapshot,
                    LANES,
                    /* isExpensive= */ false,
                    deadline,
                    collection -> listPartitions(collection, ids))) {
                fetcherFactory.apply(read).visitDocuments(ids, visitor);
                return read.getSnapshotTs();
            }
        });
    }

    public ScanPage scanCollection(String name, ScanRequest request, Deadline deadline, Reservation memory) {
        return opener.retryAfterDrop(name, deadline, () -> scanner.scanCollection(name, request, deadline, memory));
    }

    public DocumentCount countDocuments(String name, SnapshotRequest snapshot, Deadline deadline) {
        return opener.retryAfterDrop(name, deadline, () -> {
            try (SnapshotRead read = opener.openRead(name, snapshot, LANES, /* isExpensive= */ false, deadline)) {
                long documentCount =
                        read.computeStatistics(TextFields.ALL_FIELDS, List.of()).getDocumentCount();
                return new DocumentCount(read.getCollection(), read.getSnapshotTs(), documentCount);
            }
        });
    }

    /** Returns the result of {@code StatisticsRequest.measures_size}. */
    public Statistics measureSize(String name, SnapshotRequest snapshot, Deadline deadline) {
        return opener.retryAfterDrop(name, deadline, () -> {
            try (SnapshotRead read = opener.openRead(name, snapshot, LANES, /* isExpensive= */ false, deadline)) {
                ReaderRequest.Builder request = ReaderRequest.newBuilder()
                        .setStatistics(StatisticsRequest.newBuilder().setMeasuresSize(true));
                return read.startQuery(Lane.KEYWORD, read.getPartitions(), request)
                        .awaitResult()
                        .getStatistics();
            }
        });
    }

    private BitSet listPartitions(Collection collection, List<ByteString> ids) {
        if (ids.isEmpty()) {
            return opener.listPartitions(collection);
        }
        BitSet partitions = new BitSet();
        ids.forEach(id -> partitions.set(Partitioning.getPartition(collection, id, view.getPartitionCount())));
        return partitions;
    }

    public record Documents(long snapshotTs, List<StoredDocument> documents, FieldSelection fields) {}

    public record DocumentCount(Collection collection, long snapshotTs, long documentCount) {}
}
