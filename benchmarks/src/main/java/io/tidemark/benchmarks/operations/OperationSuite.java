package io.tidemark.benchmarks.operations;

import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.benchmarks.workload.EqualWeights;
import io.tidemark.benchmarks.workload.NdjsonReader;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.Filter;
import io.tidemark.client.GetRequest;
import io.tidemark.client.Patch;
import io.tidemark.client.ScanRequest;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;

/** Times searches without options, lookups, writes, the catalog and the command line. */
public final class OperationSuite {
    private static final int ASSIGNEE_COUNT = 1000;
    private static final int WARM_UP_QUERY_COUNT = 10_000;
    private static final int WARM_UP_WRITE_COUNT = 3_000;
    private static final int PARALLELISM = 8;
    private static final int CREATION_PARALLELISM = 64;
    private static final int COMMAND_TIMEOUT_SECONDS = 60;

    private final TimedWorkload target;
    private final TidemarkClient client;
    private final OperationTimer timer;
    private final String collection;
    private final long documentCount;
    private final List<Workload.WriteLine> writes;
    private final SplittableRandom random = new SplittableRandom(1);
    private int nextWriteIndex;

    public OperationSuite(TimedWorkload target) {
        this.target = target;
        this.client = target.client();
        this.timer = target.timer();
        this.collection = target.collection();
        this.documentCount = target.documentCount();
        this.writes = NdjsonReader.readAllRecords(target.workload().getWritesFile(), Workload.WriteLine.class);
    }

    /** Sends enough traffic for the nodes' JIT compilers, with queries from the end of the file, which are not timed. */
    public void warmUpCluster() {
        try (BoundedExecutor executor = new BoundedExecutor(PARALLELISM)) {
            for (int index = 1; index <= WARM_UP_QUERY_COUNT; index++) {
                SearchRequest request = target.getQuery(-index).toRequest().withTimeoutMs(30_000);
                executor.submitTask(() -> client.search(collection, request));
            }
        }
        try (BoundedExecutor executor = new BoundedExecutor(PARALLELISM)) {
            for (int index = 0; index < WARM_UP_WRITE_COUNT; index++) {
                Workload.WriteLine write = takeWrite();
                executor.submitTask(() -> client.write(collection, write.toRequest()));
            }
        }
    }

    public void timeSearches() {
        timer.timeOperation(
                "hybrid, workload mix",
                index -> target.prepareSearch(target.getQuery(index).toRequest()));
        for (SearchMode mode : SearchMode.values()) {
            String name = mode.name().toLowerCase(Locale.ROOT);
            target.timeSearch(name + ", no filter", request -> request.withMode(mode));
            for (int assigneeCount : List.of(500, 100, 10, 1)) {
                target.timeSearch(name + ", filter " + 100.0 * assigneeCount / ASSIGNEE_COUNT + "%", request -> {
                    long first = random.nextInt(ASSIGNEE_COUNT - assigneeCount);
                    return request.withMode(mode)
                            .withFilter(new Filter.Range("assignee_id", null, first, first + assigneeCount, null));
                });
            }
            target.timeSearch(
                    name + ", limit 1000", request -> request.withMode(mode).withLimit(1000));
        }
        target.timeSearch(
                "vector, exact", request -> request.withMode(SearchMode.VECTOR).withExact(true));
        timeDeepPage("hybrid, hits 901-1000", SearchMode.HYBRID, 10);
        timeDeepPage("keyword, hits 4901-5000", SearchMode.KEYWORD, 50);
        timeDeepPage("vector, hits 4901-5000", SearchMode.VECTOR, 50);
    }

    public void timeLookups() {
        for (int idCount : List.of(1, 100, 10_000)) {
            timer.timeOperation("get, id count " + idCount, _ -> {
                LongStream tickets = random.longs(idCount, 0, documentCount);
                GetRequest request =
                        GetRequest.of(tickets.mapToObj(ticket -> "t-" + ticket).toList());
                return () -> client.getDocuments(collection, request);
            });
        }
        AtomicReference<ScanRequest> scan = new AtomicReference<>(ScanRequest.DEFAULT);
        timer.timeOperation(
                "scan, page of 1000",
                _ -> () -> scan.set(ScanRequest.DEFAULT.withCursor(
                        client.scan(collection, scan.get()).nextCursor())));
        timer.timeOperation("document count", _ -> () -> client.getCollection(collection));
        timer.timeOperation("status", _ -> client::getStatusJson);
    }

    public void timeWrites() {
        long firstTs = commitNextWrite();
        timer.timeOperation("write acknowledgment", _ -> this::commitNextWrite);
        timer.timeOperation("patch acknowledgment", _ -> {
            Patch patch = new Patch("t-" + random.nextLong(documentCount), Map.of("status", "solved"));
            return () -> client.write(collection, WriteRequest.ofPatches(List.of(patch)));
        });
        timer.timeOperation(
                "hybrid with min_ts, after the acknowledgment",
                index -> target.prepareSearch(
                        SearchRequest.of(target.getQuery(index).query()).withMinTs(commitNextWrite())));
        // A get does almost no work, so this bounds the wait for min_ts.
        timer.timeOperation("get with min_ts, after the acknowledgment", _ -> {
            GetRequest request = GetRequest.of(List.of("t-0")).withMinTs(commitNextWrite());
            return () -> client.getDocuments(collection, request);
        });
        timer.timeOperation("changes, 100 requests", _ -> () -> client.getChanges(collection, firstTs, 100));
        timer.timeOperation("changes, newest request", _ -> {
            long commitTs = commitNextWrite();
            return () -> client.getChanges(collection, commitTs - 1, 100);
        });
    }

    /** Grows the catalog to each of the ascending {@code collectionCounts}. The collections stay in the cluster. */
    public void timeCollectionCreation(List<Integer> collectionCounts) {
        String prefix = "operations-" + System.currentTimeMillis() + "-";
        int createdCount = 0;
        for (int collectionCount : collectionCounts) {
            try (BoundedExecutor executor = new BoundedExecutor(CREATION_PARALLELISM)) {
                while (createdCount < collectionCount) {
                    String name = prefix + createdCount++;
                    executor.submitTask(() -> client.createCollection(name, 1));
                }
            }
            String suffix = ", at " + collectionCount + " collections";
            timer.timeOperation(
                    "create collection" + suffix,
                    index -> () -> client.createCollection(prefix + collectionCount + "-" + index, 1));
            timer.timeOperation("write acknowledgment" + suffix, _ -> this::commitNextWrite);
        }
    }

    /** Times whole processes; {@code launcher} is the path of {@code bin/tidemark}. */
    public void timeCommands(String launcher, String url) {
        timeCommand(launcher, "--version");
        timeCommand(launcher, "status", "--url", url);
        timeCommand(launcher, "search", "--url", url, "--collection", collection, "payment");
    }

    private void timeDeepPage(String name, SearchMode mode, int pageNumber) {
        timer.timeSlowOperation(name, index -> {
            // The most frequent word makes the keyword ranking long enough.
            SearchRequest request = EqualWeights.addWeights(
                    SearchRequest.of(target.getQuery(index).query() + " the")
                            .withMode(mode)
                            .withLimit(100)
                            .withRankWindow(1000));
            for (int page = 1; page < pageNumber; page++) {
                String cursor = client.search(collection, request).nextCursor();
                if (cursor == null) {
                    throw new IllegalStateException("'" + name + "' ended at page " + page + "; load more documents");
                }
                request = request.withCursor(cursor);
            }
            return target.prepareSearch(request);
        });
    }

    private void timeCommand(String... command) {
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectOutput(Redirect.DISCARD).redirectError(Redirect.INHERIT);
        timer.timeSlowOperation("tidemark " + command[1], _ -> () -> {
            try {
                Process process = builder.start()
                        .onExit()
                        .orTimeout(COMMAND_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .join();
                if (process.exitValue() != 0) {
                    throw new IllegalStateException(builder.command() + " exited with status " + process.exitValue());
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private Workload.WriteLine takeWrite() {
        return writes.get(nextWriteIndex++ % writes.size());
    }

    private long commitNextWrite() {
        return client.write(collection, takeWrite().toRequest());
    }
}
