package io.tidemark.benchmarks.replay;

import io.tidemark.benchmarks.workload.NdjsonReader;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.Document;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Creates a workload's collections and loads its documents in parallel batches. */
public final class Loader {
    private static final int MAX_BATCH_DOCUMENT_COUNT = 1000;
    private static final int MAX_BATCH_CHARACTER_COUNT = 1 << 20;
    private static final int MAX_ATTEMPT_COUNT = 100;
    private static final int TIMEOUT_MS = 30_000;
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    /** @param searchableSeconds from the first write until a search saw the last one */
    public record Result(long documentCount, double acknowledgedSeconds, double searchableSeconds) {}

    private static final class Batch {
        final List<Document> documents = new ArrayList<>();
        int characterCount;
    }

    private final SearchEngine engine;
    private final ReplayListener listener;
    private final int parallelism;
    private final LongAdder documentCount = new LongAdder();
    private final Map<String, Long> lastCommitTimestamps = new ConcurrentHashMap<>();

    public Loader(SearchEngine engine, ReplayListener listener, int parallelism) {
        this.engine = engine;
        this.listener = listener;
        this.parallelism = parallelism;
    }

    public Result loadWorkload(Workload workload) {
        try (BoundedExecutor executor = new BoundedExecutor(parallelism)) {
            workload.readCollections()
                    .forEach(collection -> executor.submitTask(() -> engine.createCollection(collection)));
        }
        long startNanos = System.nanoTime();
        writeDocuments(workload);
        long acknowledgedNanos = System.nanoTime();
        try (BoundedExecutor executor = new BoundedExecutor(parallelism)) {
            lastCommitTimestamps.forEach((collection, commitTs) ->
                    executor.submitTask(() -> retryRequest(() -> engine.search(
                            collection,
                            SearchRequest.of("ready").withMinTs(commitTs).withTimeoutMs(TIMEOUT_MS)))));
        }
        return new Result(
                documentCount.sum(), (acknowledgedNanos - startNanos) / 1e9, (System.nanoTime() - startNanos) / 1e9);
    }

    private void writeDocuments(Workload workload) {
        Map<String, Batch> batches = new LinkedHashMap<>();
        try (BoundedExecutor executor = new BoundedExecutor(parallelism)) {
            NdjsonReader.forEachRecord(workload.getLoadFile(), Workload.LoadLine.class, line -> {
                Batch batch = batches.computeIfAbsent(line.collection(), _ -> new Batch());
                batch.documents.add(line.toDocument());
                batch.characterCount += line.text().length();
                if (batch.documents.size() == MAX_BATCH_DOCUMENT_COUNT
                        || batch.characterCount >= MAX_BATCH_CHARACTER_COUNT) {
                    batches.remove(line.collection());
                    executor.submitTask(() -> writeBatch(line.collection(), batch.documents));
                }
            });
            batches.forEach((collection, batch) -> executor.submitTask(() -> writeBatch(collection, batch.documents)));
        }
    }

    /** Returns the commit timestamp. A batch with an unknown outcome is sent again: both copies hold the same documents. */
    public long writeBatch(String collection, List<Document> documents) {
        WriteRequest request = WriteRequest.ofUpserts(documents).withTimeoutMs(TIMEOUT_MS);
        long committedTs = retryRequest(() -> {
            long sentNanos = System.nanoTime();
            try {
                long commitTs = engine.write(collection, request);
                listener.onWriteCommitted(
                        collection, request, commitTs, new Timing(sentNanos, sentNanos, System.nanoTime()));
                lastCommitTimestamps.merge(collection, commitTs, Math::max);
                return commitTs;
            } catch (TidemarkClientException e) {
                listener.onWriteFailed(collection, e, new Timing(sentNanos, sentNanos, System.nanoTime()));
                throw e;
            }
        });
        documentCount.add(documents.size());
        return committedTs;
    }

    private static <T> T retryRequest(Supplier<T> request) {
        for (int attempt = 1; ; attempt++) {
            try {
                return request.get();
            } catch (TidemarkClientException e) {
                if (attempt == MAX_ATTEMPT_COUNT || !(e.getError().retryable() || e.isOutcomeUnknown())) {
                    throw e;
                }
                Replayer.waitUntil(System.nanoTime() + RETRY_DELAY.toNanos());
            }
        }
    }
}
