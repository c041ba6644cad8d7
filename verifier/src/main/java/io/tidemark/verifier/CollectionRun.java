package io.tidemark.verifier;

import io.tidemark.client.ApiError;
import io.tidemark.client.ChangesResponse;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.Document;
import io.tidemark.client.GetRequest;
import io.tidemark.client.GetResponse;
import io.tidemark.client.ScanRequest;
import io.tidemark.client.ScanResponse;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.WriteRequest;
import io.tidemark.verifier.history.Exchange;
import io.tidemark.verifier.history.History;
import io.tidemark.verifier.reference.ReferenceAnalyzer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The traffic on one collection from its creation to its drop.
 *
 * <p>Each client has its own broker: in rotation, all clients would soon wait for a stalled one, and the gaps would
 * measure their timeouts. Later pages and reads of a write go to any broker.
 */
final class CollectionRun {
    private static final int LOAD_BATCH_SIZE = 500;
    private static final Duration FEED_INTERVAL = Duration.ofSeconds(1);
    private static final Duration PAGE_DELAY = Duration.ofSeconds(1);
    private static final Duration SHORT_CURSOR_TTL = Duration.ofMillis(200);
    private static final Duration EXPIRED_PAGE_DELAY = Duration.ofSeconds(3);
    /** Well within the default snapshot retention. */
    private static final Duration MAX_SNAPSHOT_AGE = Duration.ofSeconds(20);

    /** Each client waits {@code thinkTime} between its requests. */
    record Load(int writerCount, int searcherCount, Duration thinkTime) {}

    private final Recorder recorder;
    private final String name;
    private final SplittableRandom random;
    private final List<String> texts;
    private final History history;
    /** The conditions of later writes; see {@link WriteGenerator#generateWrite}. */
    private final Map<String, Long> knownTimestamps = new ConcurrentHashMap<>();

    private final CollectionSettings settings;
    private volatile boolean isStopped;
    private long stopNanos;
    private long feedTs;

    CollectionRun(
            Recorder recorder, String name, CollectionSettings settings, SplittableRandom random, List<String> texts) {
        this.recorder = recorder;
        this.name = name;
        this.random = random;
        this.texts = texts;
        this.settings = settings;
        history = new History(
                ReferenceAnalyzer.fromSettings(settings), Objects.requireNonNullElse(settings.textFields(), Map.of()));
    }

    History recordHistory(Load load, Duration duration) throws InterruptedException, ExecutionException {
        Recorder.retryUntilSuccess(() -> recorder.sendRequest(name, "create", client -> {
            client.createCollection(name, settings);
            return true;
        }));
        WriteGenerator generator = new WriteGenerator(createValues());
        for (List<String> ids : listIdBatches()) {
            List<Document> documents =
                    ids.stream().map(generator::generateDocument).toList();
            Recorder.retryUntilSuccess(
                    () -> recordWrite(recorder, WriteGenerator.createMarkedWrite(documents, List.of())));
        }
        List<Recorder> brokers = IntStream.range(0, recorder.getBrokerCount())
                .mapToObj(recorder::openForBroker)
                .toList();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<?>> clients = new ArrayList<>();
            for (int index = 0; index < load.writerCount() + load.searcherCount(); index++) {
                Recorder broker = brokers.get(index % brokers.size());
                Step step = index < load.writerCount()
                        ? values -> runWriteStep(broker, values)
                        : values -> runReadStep(broker, values);
                clients.add(startClient(executor, step, load.thinkTime()));
            }
            clients.add(startClient(executor, _ -> readAvailableChanges(), FEED_INTERVAL));
            Thread.sleep(duration);
            isStopped = true;
            stopNanos = System.nanoTime();
            for (Future<?> client : clients) {
                client.get();
            }
        } finally {
            brokers.forEach(Recorder::close);
        }
        readFinalState();
        return history;
    }

    /** Returns the time at which the clients were told to stop. */
    long getStopNanos() {
        return stopNanos;
    }

    /**
     * Drops the collection while writes race with the drop. Returns true if the name can be reused: a request without a
     * response may still wait in a paused broker, and would then rightly apply to the new collection.
     */
    boolean dropCollection() {
        WriteGenerator generator = new WriteGenerator(createValues());
        List<Future<Exchange<WriteRequest, Long>>> racingWrites = new ArrayList<>();
        Exchange<String, Boolean> drop;
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < 20; index++) {
                WriteRequest write = generator.generateWrite(knownTimestamps);
                long delayMs = index;
                racingWrites.add(executor.submit(() -> {
                    Thread.sleep(delayMs);
                    return sendWrite(recorder, write);
                }));
            }
            drop = recorder.sendRequest(name, "drop", client -> {
                client.deleteCollection(name);
                return true;
            });
        }
        return drop.error() == null
                && Stream.concat(
                                history.writes().stream(), racingWrites.stream().map(Future::resultNow))
                        .noneMatch(write -> write.getOutcome().equals(ApiError.NO_RESPONSE));
    }

    private RandomValues createValues() {
        return new RandomValues(
                random.split(),
                texts,
                settings.vectorDimensions(),
                history.textFieldWeights().keySet().stream().sorted().toList());
    }

    private interface Step {
        void runStep(RandomValues values) throws InterruptedException;
    }

    private Future<?> startClient(ExecutorService executor, Step step, Duration thinkTime) {
        RandomValues values = createValues();
        return executor.submit(() -> {
            while (!isStopped) {
                step.runStep(values);
                Thread.sleep(thinkTime);
            }
            return null;
        });
    }

    private void runWriteStep(Recorder broker, RandomValues values) throws InterruptedException {
        Long commitTs = recordWrite(broker, new WriteGenerator(values).generateWrite(knownTimestamps))
                .response();
        if (commitTs == null || !values.drawChance(0.02)) {
            return;
        }
        SearchRequest request = new SearchGenerator(values).generateSearch();
        if (values.drawChance(0.7)) {
            history.searches().add(List.of(sendSearch(recorder, request.withMinTs(commitTs))));
        } else {
            Thread.sleep(PAGE_DELAY);
            history.searches()
                    .add(List.of(
                            sendSearch(recorder, request.withSnapshotTs(commitTs - (values.drawChance(0.5) ? 1 : 0)))));
        }
    }

    private void runReadStep(Recorder broker, RandomValues values) throws InterruptedException {
        SearchGenerator generator = new SearchGenerator(values);
        if (values.drawChance(0.1)) {
            recordGet(
                    broker,
                    GetRequest.of(new WriteGenerator(values).generateIds(8)).withFields(generator.generateFields()));
            return;
        }
        if (values.drawChance(0.004)) {
            recordScan(broker, ScanRequest.DEFAULT.withLimit(values.drawInteger(100, 1500)));
            return;
        }
        if (values.drawChance(0.01)) {
            history.counts().add(recorder.sendRequest(name, "count", client -> client.getCollection(name)));
            return;
        }
        SearchRequest request = generator.generateSearch();
        if (values.drawChance(0.003)) {
            recordPages(broker, request.withCursorTtlMs(SHORT_CURSOR_TTL.toMillis()), 2, EXPIRED_PAGE_DELAY);
        } else {
            recordPages(broker, request, generator.generatePageCount(), PAGE_DELAY);
        }
    }

    /** A page that fails with a retryable error is requested again, because a cursor must outlast the fault. */
    private void recordPages(Recorder broker, SearchRequest request, int pageCount, Duration pageDelay)
            throws InterruptedException {
        List<Exchange<SearchRequest, SearchResponse>> exchanges = new ArrayList<>(List.of(sendSearch(broker, request)));
        long deadlineNanos = exchanges.getFirst().sentNanos() + MAX_SNAPSHOT_AGE.toNanos();
        SearchResponse firstPage = exchanges.getFirst().response();
        String cursor = firstPage == null ? null : firstPage.nextCursor();
        int receivedCount = 1;
        while (cursor != null && receivedCount < pageCount && !isStopped && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(pageDelay);
            Exchange<SearchRequest, SearchResponse> exchange = sendSearch(recorder, request.withCursor(cursor));
            exchanges.add(exchange);
            if (exchange.response() != null) {
                cursor = exchange.response().nextCursor();
                receivedCount++;
            } else if (exchange.error() != null && !exchange.error().retryable()) {
                break;
            }
        }
        history.searches().add(exchanges);
    }

    /** Returns the last exchange, which is the last page unless it failed. */
    private Exchange<ScanRequest, ScanResponse> recordScan(Recorder broker, ScanRequest request) {
        List<Exchange<ScanRequest, ScanResponse>> exchanges = new ArrayList<>();
        String cursor = null;
        do {
            ScanRequest pageRequest = request.withCursor(cursor);
            exchanges.add((cursor == null ? broker : recorder)
                    .sendRequest(name, pageRequest, client -> client.scan(name, pageRequest)));
            ScanResponse page = exchanges.getLast().response();
            cursor = page == null ? null : page.nextCursor();
        } while (cursor != null);
        history.scans().add(exchanges);
        return exchanges.getLast();
    }

    /** Reads every document from both lanes, so that a lost write shows even if no earlier query touched it. */
    private void readFinalState() throws InterruptedException {
        long barrierTs = commitBarrier();
        for (List<String> ids : listIdBatches()) {
            Recorder.retryUntilSuccess(
                    () -> recordGet(recorder, GetRequest.of(ids).withMinTs(barrierTs)));
        }
        Recorder.retryUntilSuccess(() -> recordScan(recorder, ScanRequest.DEFAULT.withMinTs(barrierTs)));
        SearchRequest request = SearchRequest.of("w1")
                .withVector(createValues().pickVector())
                .withMode(SearchMode.VECTOR)
                .withExact(true)
                .withLimit(1000)
                .withMinTs(barrierTs);
        List<Exchange<SearchRequest, SearchResponse>> pages = new ArrayList<>();
        String cursor = null;
        do {
            SearchRequest pageRequest = request.withCursor(cursor);
            cursor = Recorder.retryUntilSuccess(() -> {
                        Exchange<SearchRequest, SearchResponse> page = sendSearch(recorder, pageRequest);
                        if (page.error() == null) {
                            pages.add(page);
                        }
                        return page;
                    })
                    .nextCursor();
        } while (cursor != null);
        history.searches().add(pages);
        // A write whose outcome is unknown can commit until its deadline, so the feed must reach past all of them.
        long deadlineTs = history.writes().stream()
                .map(write -> write.error() == null ? null : write.error().commitDeadlineTs())
                .filter(Objects::nonNull)
                .reduce(commitBarrier(), Math::max);
        while (feedTs < deadlineTs) {
            Recorder.retryUntilSuccess(this::readChanges);
            Thread.sleep(20);
        }
    }

    private long commitBarrier() throws InterruptedException {
        return Recorder.retryUntilSuccess(
                () -> recordWrite(recorder, WriteGenerator.createMarkedWrite(List.of(), List.of())));
    }

    private void readAvailableChanges() {
        ChangesResponse page;
        do {
            page = readChanges().response();
        } while (page != null && page.changes().size() > LOAD_BATCH_SIZE && !isStopped);
    }

    private Exchange<Long, ChangesResponse> readChanges() {
        Exchange<Long, ChangesResponse> exchange =
                recorder.sendRequest(name, feedTs, client -> client.getChanges(name, feedTs, 1000));
        ChangesResponse page = exchange.response();
        if (page != null) {
            history.changes().addAll(page.changes());
            feedTs = page.throughTs();
        }
        return exchange;
    }

    private static List<List<String>> listIdBatches() {
        return IntStream.range(0, WriteGenerator.DOCUMENT_ID_COUNT)
                .mapToObj(WriteGenerator::formatId)
                .gather(Gatherers.windowFixed(LOAD_BATCH_SIZE))
                .toList();
    }

    private Exchange<WriteRequest, Long> sendWrite(Recorder target, WriteRequest request) {
        return target.sendRequest(name, request, client -> client.write(name, request));
    }

    private Exchange<WriteRequest, Long> recordWrite(Recorder target, WriteRequest request) {
        Exchange<WriteRequest, Long> exchange = sendWrite(target, request);
        history.writes().add(exchange);
        Long commitTs = exchange.response();
        if (commitTs != null) {
            request.upserts().forEach(upsert -> knownTimestamps.put(upsert.id(), commitTs));
            request.patches().forEach(patch -> knownTimestamps.put(patch.id(), commitTs));
        }
        return exchange;
    }

    private Exchange<GetRequest, GetResponse> recordGet(Recorder target, GetRequest request) {
        Exchange<GetRequest, GetResponse> exchange =
                target.sendRequest(name, request, client -> client.getDocuments(name, request));
        history.gets().add(exchange);
        return exchange;
    }

    private Exchange<SearchRequest, SearchResponse> sendSearch(Recorder target, SearchRequest request) {
        return target.sendRequest(name, request, client -> client.search(name, request));
    }
}
