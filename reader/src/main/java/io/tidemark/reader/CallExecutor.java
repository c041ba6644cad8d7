package io.tidemark.reader;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.FetchRequest;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.StoredDocuments;
import io.tidemark.index.filter.FieldTypeFinder;
import io.tidemark.index.keyword.KeywordComponent;
import io.tidemark.index.keyword.KeywordSearch;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.vector.VectorComponent;
import io.tidemark.index.vector.VectorQuery;
import io.tidemark.index.vector.VectorSearch;
import io.tidemark.reader.rpc.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers a batch of calls on the calling thread. A call that fails does not affect the others. */
public final class CallExecutor {
    private static final Logger LOG = LoggerFactory.getLogger(CallExecutor.class);

    private final ReaderLane lane;
    private final IntFunction<@Nullable PartitionIndex> indexFinder;
    private final LongPredicate isCollectionDropped;

    private record VectorCall(Call call, VectorQuery query, List<Integer> fieldTypes) {}

    public CallExecutor(
            ReaderLane lane, IntFunction<@Nullable PartitionIndex> indexFinder, LongPredicate isCollectionDropped) {
        this.lane = lane;
        this.indexFinder = indexFinder;
        this.isCollectionDropped = isCollectionDropped;
    }

    public void executeCalls(List<Call> calls) {
        try (SnapshotScope scope = new SnapshotScope(indexFinder, isCollectionDropped)) {
            List<VectorCall> vectorCalls = new ArrayList<>();
            for (Call call : calls) {
                try {
                    checkCall(call, scope);
                    List<Integer> fieldTypes = findFieldTypes(call, scope);
                    if (call.getRequest().hasVector()) {
                        vectorCalls.add(new VectorCall(call, createVectorQuery(call.getRequest(), scope), fieldTypes));
                    } else {
                        ReaderResponse.Builder response = answerKeywordLane(call, scope);
                        call.checkResponseSize((long) response.getDocuments().getSerializedSize()
                                + response.getHits().getSerializedSize());
                        call.complete(response.addAllFieldTypes(fieldTypes));
                    }
                } catch (RuntimeException e) {
                    failCall(call, e);
                }
            }
            if (!vectorCalls.isEmpty()) {
                searchVectors(vectorCalls);
            }
        }
    }

    private void checkCall(Call call, SnapshotScope scope) {
        ReaderRequest request = call.getRequest();
        if (!lane.isSupported(request.getKindCase())) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "A " + lane.role().getWireName() + " cannot answer a request of kind " + request.getKindCase());
        }
        if (call.getSink().isCongested(request.getCollectionId())) {
            throw new TidemarkException(ErrorCode.OVERLOADED, "The broker has not read the reader's earlier responses");
        }
        if (call.isExpired(System.nanoTime())) {
            // If the time was spent waiting for a partition, this throws the error that names it.
            request.getPartitionsList().forEach(partition -> scope.getSnapshot(partition, request));
            throw new TidemarkException(
                    ErrorCode.DEADLINE_EXCEEDED,
                    "The call waited longer than timeout_ms=" + request.getTimeoutMs() + " on the reader");
        }
    }

    private List<Integer> findFieldTypes(Call call, SnapshotScope scope) {
        ReaderRequest request = call.getRequest();
        if (request.getFieldProbesCount() == 0) {
            return List.of();
        }
        FieldTypeFinder finder = new FieldTypeFinder(
                scope.iterateRows(request, lane.components().getFirst()),
                request.getCollectionId(),
                request.getSnapshotTs(),
                () -> {
                    if (call.isCancelled() || call.isExpired(System.nanoTime())) {
                        throw new TidemarkException(
                                ErrorCode.DEADLINE_EXCEEDED,
                                "The search exceeded timeout_ms while it looked for documents with its fields; retry");
                    }
                });
        return request.getFieldProbesList().stream().map(finder::findType).toList();
    }

    private static ReaderResponse.Builder answerKeywordLane(Call call, SnapshotScope scope) {
        ReaderRequest request = call.getRequest();
        ReaderResponse.Builder response = ReaderResponse.newBuilder();
        if (request.hasFetch()) {
            return response.setDocuments(fetchDocuments(request, scope));
        }
        if (request.hasScan()) {
            return response.setDocuments(scope.scanDocuments(request));
        }
        var sources = scope.listSources(request, KeywordComponent.INSTANCE);
        long collectionId = request.getCollectionId();
        long snapshotTs = request.getSnapshotTs();
        return request.hasStatistics()
                ? response.setStatistics(KeywordSearch.computeStatistics(
                        sources,
                        collectionId,
                        snapshotTs,
                        request.getStatistics().getTermsList()))
                : response.setHits(KeywordSearch.searchHits(
                        sources,
                        collectionId,
                        snapshotTs,
                        request.getKeyword(),
                        () -> call.isCancelled() || call.isExpired(System.nanoTime()),
                        call::checkResponseSize));
    }

    private static StoredDocuments.Builder fetchDocuments(ReaderRequest request, SnapshotScope scope) {
        FetchRequest fetch = request.getFetch();
        if (fetch.getIdsCount() != fetch.getPartitionsCount()) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "A fetch has " + fetch.getIdsCount() + " ids but " + fetch.getPartitionsCount() + " partitions");
        }
        StoredDocuments.Builder documents = StoredDocuments.newBuilder();
        long remainingBytes = fetch.getMaxBytes() > 0 ? fetch.getMaxBytes() : Long.MAX_VALUE;
        for (int i = 0; i < fetch.getIdsCount(); i++) {
            if (remainingBytes < 0) {
                return documents.setUnreadIdCount(fetch.getIdsCount() - i);
            }
            StoredDocument document = scope.getSnapshot(fetch.getPartitions(i), request)
                    .fetchDocument(request.getCollectionId(), fetch.getIds(i), fetch);
            if (document != null) {
                documents.addDocuments(document);
                remainingBytes -= document.getSerializedSize();
            }
        }
        return documents;
    }

    private static VectorQuery createVectorQuery(ReaderRequest request, SnapshotScope scope) {
        return new VectorQuery(
                scope.listSources(request, VectorComponent.INSTANCE),
                request.getCollectionId(),
                request.getSnapshotTs(),
                request.getVector());
    }

    private static void searchVectors(List<VectorCall> calls) {
        List<Hits> results;
        try {
            results = VectorSearch.searchBatch(
                    calls.stream().map(VectorCall::query).toList());
        } catch (RuntimeException e) {
            if (calls.size() == 1) {
                failCall(calls.getFirst().call(), e);
            } else {
                calls.forEach(call -> searchVectors(List.of(call)));
            }
            return;
        }
        for (int i = 0; i < calls.size(); i++) {
            VectorCall call = calls.get(i);
            call.call()
                    .complete(ReaderResponse.newBuilder()
                            .addAllFieldTypes(call.fieldTypes())
                            .setHits(results.get(i).toBuilder().setRowCount(countRows(call.query()))));
        }
    }

    private static long countRows(VectorQuery query) {
        long rowCount = 0;
        for (var partition : query.partitions()) {
            for (var source : partition.sources()) {
                rowCount += source.rows().getRange(query.collectionId()).getRowCount();
            }
        }
        return rowCount;
    }

    private static void failCall(Call call, RuntimeException failure) {
        if (failure instanceof TidemarkException refusal) {
            call.fail(refusal.getCode(), String.valueOf(refusal.getMessage()));
        } else {
            LOG.error("A call of kind {} failed", call.getRequest().getKindCase(), failure);
            call.fail(ErrorCode.INTERNAL, "The reader failed: " + failure);
        }
    }
}
