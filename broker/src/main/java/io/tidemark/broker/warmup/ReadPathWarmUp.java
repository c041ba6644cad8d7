package io.tidemark.broker.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.broker.http.PrivateListener;
import io.tidemark.query.route.ReaderPool;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads an empty collection through HTTP and the readers, so that no client's timeout pays for the first use of that path.
 * Unlike a {@link WarmUp}, it needs no data.
 *
 * @param listenerFactory starts a listener on which every name is that of {@link #createCollection}
 */
public record ReadPathWarmUp(int searchCount, ReaderPool readers, Callable<PrivateListener> listenerFactory) {
    /** The JVM interprets a method for its first 200 calls. */
    public static final int SEARCH_COUNT = 256;

    private static final Logger LOGGER = LoggerFactory.getLogger(ReadPathWarmUp.class);
    private static final String PATH = "/v1/collections/warm-up/";

    /** Bounds only the repeated searches, so the classes are loaded on any machine. */
    private static final Duration MAX_DURATION = Duration.ofSeconds(2);

    /** Readers that keep restarting must not keep a broker from becoming ready. */
    private static final Duration MAX_READER_WAIT = Duration.ofSeconds(30);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** In a batch, the refusal of the second search is no failure of the request. */
    private static final String BATCH = """
            {"path": "%1$ssearch"}
            {"query": "refund", "min_ts": 1, "timeout_ms": 10000}
            {"path": "%1$ssearch"}
            {"query": "refund", "min_ts": 9000000000000000, "timeout_ms": 100}
            {"path": "%1$sget"}
            {"ids": ["a"], "timeout_ms": 10000}
            """.formatted(PATH);

    /** No collection of the catalog has its id, which is 0. */
    public static Collection createCollection(int partitionCount) {
        return Collection.newBuilder()
                .setPartitionCount(partitionCount)
                .setAnalyzer(AnalyzerKind.MULTILINGUAL)
                .build();
    }

    public Future<?> startRequests() {
        return searchCount == 0
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.runAsync(this::runWarmUp, Thread::startVirtualThread);
    }

    private void runWarmUp() {
        try (PrivateListener listener = listenerFactory.call()) {
            awaitReaders();
            sendRequests(listener);
        } catch (Exception failure) {
            LOGGER.warn("The warm-up of the read path failed; the first requests will be slow: {}", failure.toString());
        }
    }

    private void awaitReaders() throws InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (readers.hasLaneWarmUp() && stopwatch.elapsed().compareTo(MAX_READER_WAIT) < 0) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private void sendRequests(PrivateListener listener) throws IOException {
        listener.postRequest("/v1/batch", BATCH.getBytes(UTF_8));
        StoredDocument document = RequestClassPreloader.createDocument();
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (int seed = 0; seed < searchCount && stopwatch.elapsed().compareTo(MAX_DURATION) < 0; seed++) {
            listener.postRequest(PATH + "search", SampleRequests.createSearch(document, seed, _ -> {}));
        }
    }
}
