package io.tidemark.reader;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.FetchRequest;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.StoredDocuments;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.api.proto.WordCounts;
import io.tidemark.index.facet.FieldTypeFinder;
import io.tidemark.index.keyword.KeywordBatch;
import io.tidemark.index.keyword.KeywordComponent;
import io.tidemark.index.keyword.SpellingSearch;
import io.tidemark.index.partition.CollectionSize;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.vector.VectorComponent;
import io.tidemark.index.vector.VectorQuery;
import io.tidemark.index.vector.VectorSearch;
import io.tidemark.index.work.TaskRunner;
import io.tidemark.index.work.WorkMeter;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.merge.RankDepth;
import io.tidemark.reader.rpc.Call;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers a batch of calls. A call that fails does not affect the others. */
public final class CallExecutor {
    private static final Logger LOG = LoggerFactory.getLogger(CallExecutor.class);

    /** A shorter vector batch finishes although a call is abandoned. Otherwise a backlog would restart each batch many times. */
    private static final long MIN_ABORTED_BATCH_NANOS = 250_000_000;

    private final ReaderLane lane;
    private final IntFunction<@Nullable PartitionIndex> indexFinder;
    private final LongPredicate isCollectionDropped;

    private record KeywordCall(Call call, Supplier<ReaderResponse.Builder> response, List<Integer> fieldTypes) {}

    private record VectorCall(Call call, VectorQuery query, List<Integer> fieldTypes) {
        /** Only a filter can cost more than repeating the other calls of the batch. */
        boolean isAbandonedWithFilter() {
            return query.request().hasFilter() && call.isAbandoned();
        }
    }

    public CallExecutor(
            ReaderLane lane, IntFunction<@Nullable PartitionIndex> indexFinder, LongPredicate isCollectionDropped) {
        this.lane = lane;
        this.indexFinder = indexFinder;
        this.isCollectionDropped = isCollectionDropped;
    }

    public void executeCalls(List<Call> calls, TaskRunner threads) {
        try (SnapshotScope scope = new SnapshotScope(indexFinder, isCollectionDropped)) {
            List<VectorCall> vectorCalls = new ArrayList<>();
            List<KeywordCall> keywordCalls = new ArrayList<>();
            Map<BatchScope, KeywordBatch> keywordBatches = new HashMap<>();
            for (Call call : calls) {
                try {
                    checkCall(call, scope);
                    List<Integer> fieldTypes = findFieldTypes(call, scope);
                    ReaderRequest request = call.getRequest();
                    if (request.hasVector()) {
                        vectorCalls.add(new VectorCall(call, createVectorQuery(call, scope), fieldTypes));
                    } else if (request.hasFetch() || request.hasScan()) {
                        completeCall(
                                call,
                                WorkMeter.runRead(call::isAbandoned, () -> readDocuments(call, scope)),
                                fieldTypes);
                    } else if (request.getStatistics().getMeasuresSize()) {
                        completeCall(
                                call,
                                WorkMeter.runRead(call::isAbandoned, () -> measureSize(call.getScope(), scope)),
                                fieldTypes);
                    } else if (request.getStatistics().hasSpelling()) {
                        completeCall(call, countWords(call, scope), fieldTypes);
                    } else {
                        KeywordBatch batch = keywordBatches.computeIfAbsent(
                                call.getScope(),
                                key -> new KeywordBatch(
                                        scope.listSources(key, KeywordComponent.INSTANCE),
                                        key.collectionId(),
                                        key.snapshotTs()));
                        keywordCalls.add(new KeywordCall(call, addKeywordQuery(call, batch), fieldTypes));
                    }
                } catch (RuntimeException e) {
                    failCall(call, e);
                }
            }
            keywordBatches.values().forEach(KeywordBatch::execute);
            for (KeywordCall call : keywordCalls) {
                try {
                    completeCall(call.call(), call.response().get(), call.fieldTypes());
                } catch (RuntimeException e) {
                    failCall(call.call(), e);
                }
            }
            if (!vectorCalls.isEmpty()) {
                searchVectors(vectorCalls, threads);
            }
        }
    }

    private static void completeCall(Call call, ReaderResponse.Builder response, List<Integer> fieldTypes) {
        call.checkResponseSize((long) response.getDocuments().getSerializedSize()
                + response.getHits().getSerializedSize()
                + response.getCandidates().size()
                + response.getWordCountsList().stream()
                        .mapToLong(WordCounts::getSerializedSize)
                        .sum());
        call.complete(response.addAllFieldTypes(fieldTypes).build());
    }

    private void checkCall(Call call, SnapshotScope scope) {
        ReaderRequest request = call.getRequest();
        if (!lane.isSupported(request.getKindCase())) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "A " + lane.role().getWireName() + " cannot answer a request of kind " + request.getKindCase());
        }
        if (call.getSink().isCongested()) {
            throw new TidemarkException(ErrorCode.OVERLOADED, "The broker has not read the reader's earlier responses");
        }
        if (call.isExpired(System.nanoTime())) {
            // If the time was spent waiting for a partition, this throws the error that names it.
            call.getScope().partitions().stream().forEach(partition -> scope.getSnapshot(partition, call.getScope()));
            throw new TidemarkException(
                    ErrorCode.DEADLINE_EXCEEDED,
                    "The call waited longer than timeout_ms="
                            + call.getDeadline().timeoutMs() + " on the reader");
        }
    }

    private List<Integer> findFieldTypes(Call call, SnapshotScope scope) {
        ReaderRequest request = call.getRequest();
        if (request.getFieldProbesCount() == 0) {
            return List.of();
        }
        FieldTypeFinder finder = new FieldTypeFinder(
                scope.iterateRows(call.getScope(), lane.components().getFirst()),
                call.getScope().collectionId(),
                call.getScope().snapshotTs(),
                () -> {
                    if (call.isAbandoned()) {
                        throw new TidemarkException(
                                ErrorCode.DEADLINE_EXCEEDED,
                                "The search exceeded timeout_ms while it looked for documents with its fields; retry");
                    }
                });
        return request.getFieldProbesList().stream().map(finder::findType).toList();
    }

    private static ReaderResponse.Builder readDocuments(Call call, SnapshotScope scope) {
        ReaderRequest request = call.getRequest();
        return ReaderResponse.newBuilder()
                .setDocuments(
                        request.hasFetch()
                                ? fetchDocuments(call.getScope(), request.getFetch(), scope)
                                        .build()
                                : scope.scanDocuments(call.getScope(), request.getScan()));
    }

    private static ReaderResponse.Builder measureSize(BatchScope batch, SnapshotScope scope) {
        CollectionSize size = batch.partitions().stream()
                .mapToObj(partition -> scope.getSnapshot(partition, batch).estimateSize(batch.collectionId()))
                .reduce(CollectionSize.EMPTY, CollectionSize::addSize);
        return ReaderResponse.newBuilder()
                .setStatistics(Statistics.newBuilder()
                        .setDocumentCount(size.documentCount())
                        .setTotalLength(size.sizeBytes()));
    }

    private static ReaderResponse.Builder countWords(Call call, SnapshotScope scope) {
        BatchScope batch = call.getScope();
        return ReaderResponse.newBuilder()
                .addAllWordCounts(SpellingSearch.countWords(
                        scope.listSources(batch, KeywordComponent.INSTANCE),
                        batch.collectionId(),
                        batch.snapshotTs(),
                        call.getRequest().getStatistics(),
                        call::isAbandoned));
    }

    private static Supplier<ReaderResponse.Builder> addKeywordQuery(Call call, KeywordBatch batch) {
        ReaderRequest request = call.getRequest();
        KeywordRequest keyword = request.getKeyword();
        if (request.hasStatistics() || (keyword.getReturnsStatistics() && call.getPartitionShare() < 1)) {
            List<ByteString> terms =
                    request.hasStatistics() ? request.getStatistics().getTermsList() : keyword.getTermsList();
            int fieldMask =
                    request.hasStatistics() ? request.getStatistics().getTextFieldMask() : keyword.getTextFieldMask();
            Supplier<Statistics> statistics = batch.addStatistics(terms, fieldMask, call::isAbandoned);
            return () -> ReaderResponse.newBuilder().setStatistics(statistics.get());
        }
        int depth = RankDepth.computeDepth(keyword.getHitCount(), call.getPartitionShare());
        KeywordRequest shallow = depth == keyword.getHitCount()
                ? keyword
                : keyword.toBuilder().setHitCount(depth).build();
        if (keyword.hasFloor()) {
            return batch.addCandidateSearch(shallow, call::isAbandoned);
        }
        Supplier<Hits> hits = batch.addSearch(shallow, call::isAbandoned, call::checkResponseSize);
        return () -> {
            Hits.Builder described = describeHits(call, hits.get(), depth, keyword.getHitCount());
            return ReaderResponse.newBuilder()
                    .setHits(keyword.hasSort() ? described.setSort(keyword.getSort()) : described);
        };
    }

    private static Hits.Builder describeHits(Call call, Hits hits, int depth, int limit) {
        return hits.toBuilder()
                .setLimit(limit)
                .setPartitionShare((float) call.getPartitionShare())
                .setIsTruncated(hits.getIdsCount() == depth);
    }

    private static StoredDocuments.Builder fetchDocuments(BatchScope batch, FetchRequest fetch, SnapshotScope scope) {
        if (fetch.getIdsCount() != fetch.getPartitionsCount()) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "A fetch has " + fetch.getIdsCount() + " ids but " + fetch.getPartitionsCount() + " partitions");
        }
        StoredDocuments.Builder documents = StoredDocuments.newBuilder();
        AttributeProjection projection = new AttributeProjection(fetch);
        long remainingBytes = fetch.getMaxBytes() > 0 ? fetch.getMaxBytes() : Long.MAX_VALUE;
        for (int i = 0; i < fetch.getIdsCount(); i++) {
            if (!batch.partitions().get(fetch.getPartitions(i))) {
                continue;
            }
            if (remainingBytes < 0) {
                return documents.setUnreadIdCount(fetch.getIdsCount() - i);
            }
            StoredDocument document = scope.getSnapshot(fetch.getPartitions(i), batch)
                    .fetchDocument(batch.collectionId(), fetch.getIds(i), fetch);
            if (document != null) {
                documents.addDocuments(projection.projectDocument(document));
                remainingBytes -= document.getSerializedSize();
            }
        }
        return documents;
    }

    private static VectorQuery createVectorQuery(Call call, SnapshotScope scope) {
        BatchScope batch = call.getScope();
        VectorRequest vector = call.getRequest().getVector();
        int depth = RankDepth.computeDepth(vector.getHitCount(), call.getPartitionShare());
        return new VectorQuery(
                scope.listSources(batch, VectorComponent.INSTANCE),
                batch.collectionId(),
                batch.snapshotTs(),
                vector.toBuilder().setHitCount(depth).build());
    }

    /** Makes the tasks on borrowed threads end with their read, too. */
    private record MeteredThreads(TaskRunner threads, BooleanSupplier isAbandoned) implements TaskRunner {
        @Override
        public int getThreadCount() {
            return threads.getThreadCount();
        }

        @Override
        public void runTasks(int taskCount, IntConsumer task) {
            threads.runTasks(
                    taskCount,
                    index -> WorkMeter.runRead(isAbandoned, () -> {
                        task.accept(index);
                        return index;
                    }));
        }
    }

    private static void searchVectors(List<VectorCall> calls, TaskRunner threads) {
        long startNanos = System.nanoTime();
        long minRunNanos = calls.size() == 1 ? 0 : MIN_ABORTED_BATCH_NANOS;
        BooleanSupplier isAbandoned = () -> System.nanoTime() - startNanos >= minRunNanos
                && calls.stream().anyMatch(VectorCall::isAbandonedWithFilter);
        TaskRunner runner = threads.getThreadCount() == 1 ? threads : new MeteredThreads(threads, isAbandoned);
        List<Hits> results;
        try {
            results = WorkMeter.runRead(
                    isAbandoned,
                    () -> VectorSearch.searchBatch(
                            calls.stream().map(VectorCall::query).toList(), runner));
        } catch (RuntimeException e) {
            if (calls.size() == 1) {
                failCall(calls.getFirst().call(), e);
            } else if (isAbandoned.getAsBoolean()) {
                Map<Boolean, List<VectorCall>> callsByAbandonment = calls.stream()
                        .collect(Collectors.partitioningBy(call -> call.call().isAbandoned()));
                callsByAbandonment.forEach((wasAbandoned, group) -> {
                    if (wasAbandoned) {
                        group.forEach(call -> failCall(call.call(), e));
                    } else if (!group.isEmpty()) {
                        searchVectors(group, threads);
                    }
                });
            } else {
                calls.forEach(call -> searchVectors(List.of(call), threads));
            }
            return;
        }
        for (int i = 0; i < calls.size(); i++) {
            VectorCall call = calls.get(i);
            call.call()
                    .complete(ReaderResponse.newBuilder()
                            .addAllFieldTypes(call.fieldTypes())
                            .setHits(describeHits(
                                    call.call(),
                                    results.get(i),
                                    call.query().request().getHitCount(),
                                    call.call().getRequest().getVector().getHitCount()))
                            .build());
        }
    }

    private static void failCall(Call call, Throwable failure) {
        if (failure instanceof TidemarkException refusal) {
            call.fail(refusal.getCode(), String.valueOf(refusal.getMessage()));
        } else {
            LOG.error("A call of kind {} failed", call.getRequest().getKindCase(), failure);
            call.fail(ErrorCode.INTERNAL, "The reader failed: " + failure);
        }
    }
}
