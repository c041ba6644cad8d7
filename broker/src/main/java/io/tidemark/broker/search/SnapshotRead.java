package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.Stage;
import io.tidemark.api.TextFields;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.StatisticsRequest;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.broker.admission.AdmissionController.Permit;
import io.tidemark.broker.admission.LargeRequestParser;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.broker.query.AnalysisDeadline;
import io.tidemark.query.Deadline;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.route.OutageDiagnosis;
import io.tidemark.query.tree.QueryTree;
import io.tidemark.query.tree.ResultReservation;
import io.tidemark.query.tree.RootQuery;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** An admitted read of one collection at one snapshot. Closing it releases its permits. Confined to one thread. */
final class SnapshotRead implements AutoCloseable {
    /** Reads that arrive within about this interval probe the same partition, so that their probes share messages. */
    private static final long PROBE_INTERVAL_NANOS = 4_000_000;

    /** What the reads of one broker share. */
    record Context(
            QueryTree tree,
            ClusterView view,
            RoundCounters counters,
            Stage.Listener stages,
            LargeResponsePermits largeResponsePermits) {}

    private final Context context;
    private final Collection collection;
    private final BitSet partitions;
    private final long snapshotTs;
    private final boolean isSnapshotExact;
    private final Deadline deadline;
    private final Permit permit;
    private final ResponseSizeLimit sizeLimit;
    private final List<ResultReservation> resultReservations = new ArrayList<>();
    private final List<PendingQuery> startedQueries = new ArrayList<>();
    private Consumer<BatchScope> freshnessCheck;

    SnapshotRead(
            Context context,
            Collection collection,
            BitSet partitions,
            long snapshotTs,
            boolean isSnapshotExact,
            Consumer<BatchScope> freshnessCheck,
            Deadline deadline,
            Permit permit) {
        this.context = context;
        this.collection = collection;
        this.partitions = partitions;
        this.snapshotTs = snapshotTs;
        this.isSnapshotExact = isSnapshotExact;
        this.freshnessCheck = freshnessCheck;
        this.deadline = deadline;
        this.permit = permit;
        sizeLimit = new ResponseSizeLimit(context.largeResponsePermits, collection.getId());
    }

    Collection getCollection() {
        return collection;
    }

    BitSet getPartitions() {
        return partitions;
    }

    int getPartition(ByteString id) {
        return Partitioning.getPartition(collection, id, context.view.getPartitionCount());
    }

    long getSnapshotTs() {
        return snapshotTs;
    }

    /** Returns false if the broker selected the snapshot. */
    boolean isSnapshotExact() {
        return isSnapshotExact;
    }

    /** Call this with each result. Only the first is checked, because the read has had no effect before it. */
    void checkFreshness(BatchScope scope) {
        freshnessCheck.accept(scope);
        freshnessCheck = _ -> {};
    }

    Deadline getDeadline() {
        return deadline;
    }

    Stage.Listener getStageListener() {
        return context.stages;
    }

    Permit getPermit() {
        return permit;
    }

    RoundCounters getCounters() {
        return context.counters;
    }

    boolean hasSingleKeywordReader() {
        return partitions.cardinality() == 1 || context.tree.hasSingleReader(createScope(Lane.KEYWORD, partitions));
    }

    BitSet chooseProbePartition() {
        int index = new SplittableRandom(deadline.arrivalNanos() / PROBE_INTERVAL_NANOS)
                .nextInt(collection.getPartitionCount());
        BitSet probed = new BitSet();
        probed.set(Partitioning.getPartitionAt(collection, index, context.view.getPartitionCount()));
        return probed;
    }

    PendingQuery startQuery(Lane lane, BitSet queriedPartitions, ReaderRequest.Builder request) {
        sizeLimit.restoreLimit();
        PendingQuery query = new PendingQuery(
                this,
                createScope(lane, queriedPartitions),
                ResponseSizeLimit.applyLimit(request.setDemand(permit.getDemand())));
        startedQueries.add(query);
        return query;
    }

    /** Returns the queries since the last {@link #releaseResults}. */
    List<PendingQuery> getStartedQueries() {
        return startedQueries;
    }

    void submitQuery(BatchScope scope, ReaderRequest request, Consumer<List<ReaderResponse>> resultListener) {
        ResultReservation reservation = context.tree.createReservation(collection.getId());
        resultReservations.add(reservation);
        context.tree.submitQuery(new RootQuery(scope, request, deadline, reservation, resultListener));
    }

    /** Call it once the results of all queries so far are discarded, or counted in the request's own reservation. */
    void releaseResults() {
        resultReservations.forEach(ResultReservation::releaseBytes);
        resultReservations.clear();
        startedQueries.clear();
    }

    /** Runs {@code task}, which reads the facets of {@code responses}, on a thread that suits their size. */
    <T> T processFacets(List<ReaderResponse> responses, Supplier<T> task) {
        long sizeBytes = 0;
        for (ReaderResponse response : responses) {
            for (ByteString facet : response.getHits().getFacetsList()) {
                sizeBytes += facet.size();
            }
        }
        return LargeRequestParser.processFacets(collection.getName(), sizeBytes, deadline, task);
    }

    /**
     * Passes the indexes of {@code documents} to {@code visitor} until it returns false, on a thread that suits the size of
     * their attributes. Throws {@code deadline_exceeded} at the deadline.
     */
    void visitAttributes(List<StoredDocument> documents, IntPredicate visitor) {
        long sizeBytes = documents.stream()
                .mapToLong(document -> document.getAttributes().size())
                .sum();
        AnalysisDeadline analysisDeadline = new AnalysisDeadline(deadline, "'boosts' or 'collapse'");
        var _ = LargeRequestParser.analyzePage(
                collection.getName(),
                sizeBytes,
                deadline,
                () -> IntStream.range(0, documents.size()).allMatch(index -> {
                    analysisDeadline.checkExpiry();
                    return visitor.test(index);
                }));
    }

    SearchRequest bindRequest(SearchRequest request) {
        return parseQuery(request, () -> request.bindCollection(collection));
    }

    <T> T parseQuery(SearchRequest request, Supplier<T> parser) {
        return request.runParser(collection.getName(), deadline, parser);
    }

    /** Blocks until the queries so far may have responses of any size. */
    void allowLargeResponses() {
        sizeLimit.removeLimit(deadline);
    }

    /**
     * Passes the permit to a read that waits for it, unless the results so far need it. The open queries then fail with
     * {@code overloaded} if their results exceed the broker's quota.
     */
    boolean trySuspendPermit() {
        if (!sizeLimit.hasWaiters() || !resultReservations.stream().allMatch(ResultReservation::trySuspendPermit)) {
            return false;
        }
        sizeLimit.restoreLimit();
        return true;
    }

    /** Reserves {@code sizeBytes}, of which {@code receivedBytes} are responses that no reservation covers yet. */
    void reserveResponseBytes(Reservation memory, long sizeBytes, long receivedBytes) {
        if (sizeLimit.hasPermit()) {
            // The permit covers responses of any size.
            memory.reserveBytesWithPermit(sizeBytes, deadline);
        } else {
            memory.reserveBytes(sizeBytes, receivedBytes, deadline);
        }
    }

    /** Call it once the responses so far are discarded, or have reserved memory. */
    void finishLargeResponses() {
        sizeLimit.releasePermits();
    }

    TidemarkException addOutages(TidemarkException refusal) {
        return new OutageDiagnosis(context.tree.getReaders()).addOutages(refusal, partitions, deadline);
    }

    /** Returns the document count and the total length of the selected text fields. */
    Statistics computeStatistics(int textFieldMask, List<ByteString> terms) {
        return startQuery(
                        Lane.KEYWORD,
                        partitions,
                        ReaderRequest.newBuilder()
                                .setStatistics(StatisticsRequest.newBuilder()
                                        .setTextFieldMask(textFieldMask)
                                        .addAllTerms(terms)))
                .awaitResult()
                .getStatistics();
    }

    DocumentFetcher createFetcher(FieldSelection fields) {
        return new DocumentFetcher(this, fields, TextFields.ALL_FIELDS);
    }

    private BatchScope createScope(Lane lane, BitSet queriedPartitions) {
        return new BatchScope(lane, collection.getId(), snapshotTs, queriedPartitions);
    }

    @Override
    public void close() {
        releaseResults();
        finishLargeResponses();
        permit.close();
    }
}
