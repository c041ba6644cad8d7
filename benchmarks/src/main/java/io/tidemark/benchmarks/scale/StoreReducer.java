package io.tidemark.benchmarks.scale;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.benchmarks.workload.Shard;
import io.tidemark.client.Json;
import io.tidemark.storage.ObjectStore;
import io.tidemark.verifier.reference.StreamedReference;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges the workers' results along a binary tree, with one object for each subtree. A failed worker can be started again. */
record StoreReducer(ObjectStore store, Shard worker) implements StreamedReference.Reducer {
    private static final Logger LOG = LoggerFactory.getLogger(StoreReducer.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration TIMEOUT = Duration.ofHours(1);

    @Override
    public <T> T reduceResults(Class<T> type, T result, BinaryOperator<T> merger) {
        LOG.info("Finished this worker's {}", type.getSimpleName());
        T merged = result;
        for (int child = 2 * worker.index() + 1; child < Math.min(2 * worker.index() + 3, worker.count()); child++) {
            merged = merger.apply(merged, awaitResult(type, child));
        }
        try {
            Path file = Files.createTempFile("tidemark-check", ".json");
            try {
                Json.MAPPER.writeValue(file, merged);
                store.putObjects(Map.of(createKey(type, worker.index()), file));
            } finally {
                Files.delete(file);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return awaitResult(type, 0);
    }

    private <T> T awaitResult(Class<T> type, int workerIndex) {
        Stopwatch waited = Stopwatch.createStarted();
        while (true) {
            try {
                return Json.MAPPER.readValue(store.readObject(createKey(type, workerIndex)), type);
            } catch (IOException failure) {
                if (waited.elapsed().compareTo(TIMEOUT) > 0) {
                    throw new UncheckedIOException(
                            "Worker " + workerIndex + " wrote no result within " + TIMEOUT.toMinutes() + " minutes",
                            failure);
                }
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
            }
        }
    }

    private String createKey(Class<?> type, int workerIndex) {
        return type.getSimpleName() + "-" + workerIndex + "-of-" + worker.count();
    }
}
