package io.tidemark.benchmarks.operations;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.Limits;
import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.benchmarks.replay.Loader;
import io.tidemark.benchmarks.workload.NdjsonReader;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.Analyzer;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.DenseVector;
import io.tidemark.client.Document;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Times a copy of the workload's documents that has the english analyzer, versions and client vectors. */
public final class CollectionSettingSuite {
    private static final int CLUSTER_COUNT = 1_000;
    private static final int BATCH_DOCUMENT_COUNT = 250;
    private static final int LOAD_PARALLELISM = 8;
    private static final int MAX_POLL_COUNT = 20;
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(15);

    private final TimedWorkload original;
    private final TimedWorkload copy;
    private final int dimensionCount;
    private final SplittableRandom random = new SplittableRandom(1);

    public CollectionSettingSuite(TimedWorkload original, int dimensionCount) {
        this.original = original;
        this.copy = original.withCollection(original.collection() + "-english-" + dimensionCount);
        this.dimensionCount = dimensionCount;
    }

    public void loadCopy(Loader loader) {
        int partitionCount =
                original.client().getCollection(original.collection()).partitions();
        copy.client()
                .createCollection(
                        copy.collection(), new CollectionSettings(partitionCount, Analyzer.ENGLISH, dimensionCount));
        List<Document> batch = new ArrayList<>();
        try (BoundedExecutor executor = new BoundedExecutor(LOAD_PARALLELISM)) {
            NdjsonReader.forEachRecord(copy.workload().getLoadFile(), Workload.LoadLine.class, line -> {
                batch.add(line.toDocument().withVersion(1L).withVector(generateVector()));
                if (batch.size() == BATCH_DOCUMENT_COUNT) {
                    List<Document> documents = List.copyOf(batch);
                    executor.submitTask(() -> loader.writeBatch(copy.collection(), documents));
                    batch.clear();
                }
            });
        }
        loader.writeBatch(copy.collection(), batch);
        awaitIndexing();
    }

    public void timeOperations() {
        String vectors = ", " + dimensionCount + " dimensions";
        copy.timeSearch("keyword, english analyzer", request -> request.withMode(SearchMode.KEYWORD));
        // The readers' warm-up has no client vectors, so these requests include JIT compilation.
        copy.timer()
                .timeSlowOperation(
                        "vector, first searches" + vectors,
                        _ -> copy.prepareSearch(
                                SearchRequest.ofVector(generateVector()).withTimeoutMs(Limits.MAX_TIMEOUT_MS)));
        copy.timeSearch("vector" + vectors, _ -> SearchRequest.ofVector(generateVector()));
        copy.timeSearch("hybrid" + vectors, request -> request.withVector(generateVector()));
        copy.timer().timeOperation("write acknowledgment, version" + vectors, index -> {
            Document document = new Document(
                    "t-" + random.nextLong(copy.documentCount()),
                    copy.getQuery(index).query());
            WriteRequest request =
                    WriteRequest.ofUpserts(List.of(document.withVersion(2L).withVector(generateVector())));
            return () -> copy.client().write(copy.collection(), request);
        });
    }

    /** Waits until no flush or merge has finished for a while, so that the timed requests do not compete with the load. */
    private void awaitIndexing() {
        long manifestVersion = -1;
        for (int pollCount = 0; pollCount < MAX_POLL_COUNT; pollCount++) {
            long previousVersion = manifestVersion;
            manifestVersion = copy.client().getStatus().manifestVersion();
            if (manifestVersion == previousVersion) {
                return;
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    /** Returns the center of a random cluster plus noise of half its magnitude. */
    private DenseVector generateVector() {
        SplittableRandom center = new SplittableRandom(random.nextInt(CLUSTER_COUNT));
        float[] components = new float[dimensionCount];
        for (int i = 0; i < dimensionCount; i++) {
            components[i] = (float) (center.nextGaussian() + random.nextGaussian() / 2);
        }
        return DenseVector.of(components);
    }
}
