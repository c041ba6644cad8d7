package io.tidemark.cli.importer;

import io.tidemark.client.Document;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Writes documents in parallel batches. An id always hashes to the same queue, and a queue has one batch in flight, so
 * the writes of one id commit in input order. One thread adds documents; any thread may read the counters.
 */
public final class BatchWriter {
    private static final int BATCH_CHARACTER_COUNT = 512 << 10;
    private static final int WRITE_TIMEOUT_MS = 30_000;
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(10);

    /** Blocks for the delay between two attempts. */
    public interface Sleeper {
        void sleepFor(Duration delay);
    }

    private final ToLongFunction<WriteRequest> writeRequest;
    private final Sleeper sleeper;
    private final int batchSize;
    private final List<BatchQueue> queues;
    private final AtomicLong committedRowCount = new AtomicLong();
    private final AtomicLong lastCommitTs = new AtomicLong();

    /** {@code writeRequest} returns the commit timestamp, and itself retries a few times as {@code Retry-After} says. */
    public BatchWriter(ToLongFunction<WriteRequest> writeRequest, Sleeper sleeper, int batchSize, int concurrency) {
        this.writeRequest = writeRequest;
        this.sleeper = sleeper;
        this.batchSize = batchSize;
        this.queues = Stream.generate(BatchQueue::new).limit(concurrency).toList();
    }

    /** Blocks while the document's queue is full. Throws {@link ImportException} if an earlier batch failed. */
    public void addDocument(Document document, Row row) {
        queues.get(Math.floorMod(document.id().hashCode(), queues.size())).addDocument(document, row);
    }

    /** Writes the remaining documents and waits for all batches. */
    public void flushBatches() {
        queues.forEach(BatchQueue::sendBatch);
        queues.forEach(BatchQueue::awaitBatch);
    }

    public long getCommittedRowCount() {
        return committedRowCount.get();
    }

    /** Returns 0 until a batch commits. */
    public long getLastCommitTs() {
        return lastCommitTs.get();
    }

    private long commitBatch(WriteRequest request, String location) {
        long startNanos = System.nanoTime();
        long unknownThroughTs = 0;
        while (true) {
            try {
                long commitTs = writeRequest.applyAsLong(request);
                if (commitTs > unknownThroughTs) {
                    return commitTs;
                }
                // An earlier attempt can still commit, and would then overwrite the queue's next batch.
                sleeper.sleepFor(Duration.of(unknownThroughTs - commitTs, ChronoUnit.MICROS));
            } catch (TidemarkClientException failure) {
                Long deadlineTs = failure.getError().commitDeadlineTs();
                boolean isTransient = deadlineTs != null
                        || List.of("overloaded", "unavailable").contains(failure.getCode());
                if (!isTransient || System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos()) {
                    throw new ImportException(location, String.valueOf(failure.getMessage()));
                }
                unknownThroughTs = Math.max(unknownThroughTs, deadlineTs == null ? 0 : deadlineTs);
                sleeper.sleepFor(Duration.ofSeconds(1));
            }
        }
    }

    private final class BatchQueue {
        // A request may name an id once, so a later row replaces an earlier one here.
        private final Map<String, Document> documents = new LinkedHashMap<>();
        private int rowCount;
        private long characterCount;
        private String firstLocation = "";
        private CompletableFuture<Void> inFlight = CompletableFuture.completedFuture(null);

        void addDocument(Document document, Row row) {
            if (rowCount++ == 0) {
                firstLocation = row.formatLocation();
            }
            documents.put(document.id(), document);
            characterCount += document.id().length()
                    + document.text().length()
                    + document.attributes().toString().length();
            if (rowCount >= batchSize || characterCount >= BATCH_CHARACTER_COUNT) {
                sendBatch();
            }
        }

        void sendBatch() {
            awaitBatch();
            if (rowCount == 0) {
                return;
            }
            WriteRequest request =
                    WriteRequest.ofUpserts(List.copyOf(documents.values())).withTimeoutMs(WRITE_TIMEOUT_MS);
            String location = "the batch that starts at " + firstLocation;
            int batchRowCount = rowCount;
            inFlight = CompletableFuture.runAsync(
                    () -> {
                        lastCommitTs.accumulateAndGet(commitBatch(request, location), Math::max);
                        committedRowCount.addAndGet(batchRowCount);
                    },
                    Thread::startVirtualThread);
            documents.clear();
            rowCount = 0;
            characterCount = 0;
        }

        void awaitBatch() {
            try {
                inFlight.join();
            } catch (CompletionException exception) {
                throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
            }
        }
    }
}
