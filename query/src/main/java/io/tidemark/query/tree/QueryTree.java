package io.tidemark.query.tree;

import com.google.common.collect.Lists;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.MergerState;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.query.Deadline;
import io.tidemark.query.DurationCounter;
import io.tidemark.query.Scheduler;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.batch.QueryBatch;
import io.tidemark.query.batch.QueryCost;
import io.tidemark.query.route.MergerRouter;
import io.tidemark.query.route.OutageDiagnosis;
import io.tidemark.query.route.ProgressRelay;
import io.tidemark.query.route.ReaderPool;
import io.tidemark.query.route.ReaderRouter;
import io.tidemark.query.route.Router;
import io.tidemark.query.stream.BatchTarget;
import io.tidemark.query.stream.InboundStream;
import io.tidemark.query.stream.Link;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** One broker's part of the query path: the root of its own reads, and a merger for those of all brokers. Thread-safe. */
public final class QueryTree implements AutoCloseable {
    /** The two replicas of both lanes. So few readers need no message budget. */
    private static final int MAX_UNBATCHED_READER_COUNT = 4;

    /** Up to this many open queries, as of a few sequential clients, each is sent at once. */
    private static final int MAX_UNBATCHED_QUERY_COUNT = 24;

    /** Each further open query extends the window's interval by this much. */
    private static final long INTERVAL_NANOS_PER_QUERY = 60_000;

    /** A read waits for half of this in each of its rounds. */
    private static final long MAX_LOAD_INTERVAL_NANOS = 5_000_000;

    /**
     * With more open queries, fetches from many readers travel in the mergers' messages. That costs a second hop, and saves a
     * message for each document.
     */
    private static final int MAX_DIRECT_FETCH_QUERY_COUNT = 48;

    /**
     * A batch of this size costs each hybrid search about one message, so it need not wait. It then misses a merger's next dispatch
     * less often, and every query waits for the last merger.
     */
    private static final int FULL_BATCH_QUERIES_PER_MERGER = 2;

    private final Scheduler scheduler;
    private final ResultQuota resultQuota;
    private final ReaderPool readers;
    private final ReaderRouter readerRouter;
    private final MergerRouter mergerRouter;
    private final ScatterRunner runner;
    private final Merger merger;

    private final BatchWindow<RootQuery> mergerWindow;

    /** For searches that the root sends to many readers, whose messages have a budget. */
    private final BatchWindow<RootQuery> wideWindow;

    /** For all other queries, of all collections and both lanes. */
    private final BatchWindow<RootQuery> narrowWindow;

    private final List<RootStream> rootStreams = new CopyOnWriteArrayList<>();
    private final AtomicInteger openQueryCount = new AtomicInteger();
    private volatile boolean isAcceptingBatches;

    // Guarded by this.
    private boolean isRelayScheduled;
    private boolean isClosed;

    /** @param readersPerMerger a query with more readers goes through mergers */
    public QueryTree(
            String brokerName,
            int partitionCount,
            int readersPerMerger,
            Link.Factory links,
            Scheduler scheduler,
            ResultQuota resultQuota) {
        this.scheduler = scheduler;
        this.resultQuota = resultQuota;
        readers = new ReaderPool(partitionCount, links, scheduler);
        readerRouter = new ReaderRouter(readers, scheduler);
        runner = new ScatterRunner(new OutageDiagnosis(readers), scheduler);
        merger = new Merger(readerRouter, runner, scheduler, resultQuota);
        mergerRouter = new MergerRouter(brokerName, readersPerMerger, readers, merger, links, scheduler);
        mergerWindow = new BatchWindow<>(scheduler, 0, queries -> dispatchQueries(queries, mergerRouter));
        wideWindow = new BatchWindow<>(scheduler, 0, queries -> dispatchQueries(queries, readerRouter));
        narrowWindow = new BatchWindow<>(scheduler, 0, queries -> dispatchQueries(queries, readerRouter));
    }

    public ReaderPool getReaders() {
        return readers;
    }

    /** Returns how many queries this broker has merged for other roots. */
    public long getMergedQueryCount() {
        return merger.getRemoteQueryCount();
    }

    /** Returns the times from this merger's dispatch of a search to its slowest reader's result. */
    public DurationCounter getMergedRounds(Lane lane) {
        return merger.getRounds(lane);
    }

    /** Returns true if one reader would answer for the whole scope now. */
    public boolean hasSingleReader(BatchScope scope) {
        return !mergerRouter.needsMergers(scope.partitions()) && readerRouter.hasSingleRoute(scope);
    }

    public ResultReservation createReservation(long collectionId) {
        return new ResultReservation(resultQuota, collectionId, /* isAtMerger= */ false);
    }

    public void submitQuery(RootQuery query) {
        ReaderRequest request = query.request();
        int openCount = openQueryCount.incrementAndGet();
        boolean usesMergers = (!request.hasFetch() || openCount > MAX_DIRECT_FETCH_QUERY_COUNT)
                && mergerRouter.needsMergers(query.scope().partitions());
        int readerCount = readers.estimateReaderCount(query.scope().partitions());
        long loadIntervalNanos = Math.clamp(
                (openCount - MAX_UNBATCHED_QUERY_COUNT) * INTERVAL_NANOS_PER_QUERY, 0, MAX_LOAD_INTERVAL_NANOS);
        if (QueryCost.isExpensive(request)) {
            dispatchQueries(List.of(query), usesMergers ? mergerRouter : readerRouter);
        } else if (usesMergers) {
            mergerWindow.addItems(List.of(query), computeMergerIntervalNanos());
            mergerWindow.dispatchFullBatch(FULL_BATCH_QUERIES_PER_MERGER * mergerRouter.countRanges());
        } else if (readerCount <= MAX_UNBATCHED_READER_COUNT || request.hasFetch() || request.getIsProbe()) {
            narrowWindow.addItems(List.of(query), loadIntervalNanos);
        } else {
            wideWindow.addItems(
                    List.of(query), Math.max(loadIntervalNanos, BatchWindow.computeIntervalNanos(readerCount)));
        }
    }

    /** Roots and mergers have one interval, so that a merger dispatches soon after the batches of all roots have arrived. */
    private long computeMergerIntervalNanos() {
        return BatchWindow.computeIntervalNanos(mergerRouter.computeMaxFanOut());
    }

    private record BatchKey(BatchScope scope, int timeoutMs) {}

    private void dispatchQueries(List<RootQuery> queries, Router router) {
        Map<BatchKey, List<RootQuery>> batches = new LinkedHashMap<>();
        for (RootQuery query : queries) {
            batches.computeIfAbsent(new BatchKey(query.scope(), query.deadline().timeoutMs()), _ -> new ArrayList<>())
                    .add(query);
        }
        Set<BatchTarget> targets = new LinkedHashSet<>();
        batches.forEach((key, members) -> runner.startScatter(
                QueryBatch.encodeQueries(key.scope, Lists.transform(members, RootQuery::request)),
                new RootListener(members, openQueryCount),
                router,
                targets));
        targets.forEach(BatchTarget::flushBatches);
    }

    private record RootListener(List<RootQuery> queries, AtomicInteger openQueryCount) implements Scatter.Listener {
        @Override
        public Deadline getDeadline(int queryIndex) {
            return queries.get(queryIndex).deadline();
        }

        @Override
        public ResultReservation getReservation(int queryIndex) {
            return queries.get(queryIndex).reservation();
        }

        @Override
        public void completeQuery(int queryIndex, List<ReaderResponse> parts) {
            openQueryCount.decrementAndGet();
            queries.get(queryIndex).resultListener().accept(parts);
        }
    }

    /** Tells the other brokers whether to use this one as a merger. It answers their batches either way. */
    public void setAcceptingBatches(boolean isAccepting) {
        isAcceptingBatches = isAccepting;
    }

    public InboundStream openRootStream(InboundStream.Output output) {
        RootStream stream = new RootStream(output, merger);
        rootStreams.add(stream);
        return stream;
    }

    /** Follows the placement and reopens broken streams. Call it periodically. */
    public synchronized void refreshConnections(List<Assignment> assignments) {
        if (!isClosed) {
            readers.refreshConnections(assignments);
            mergerRouter.refreshPeers(assignments);
            merger.setIntervalNanos(computeMergerIntervalNanos());
            if (!isRelayScheduled) {
                relayProgress();
            }
        }
    }

    /** Repeats itself while other brokers are connected. */
    private synchronized void relayProgress() {
        rootStreams.removeIf(RootStream::isClosed);
        isRelayScheduled = !isClosed && !rootStreams.isEmpty();
        if (isRelayScheduled) {
            scheduler.scheduleTask(this::relayProgress, ProgressRelay.INTERVAL_NANOS);
        }
        MergerState state = new ProgressRelay(readers, mergerRouter)
                .updateSubscriptions(scheduler.readNanos())
                .setIsAcceptingBatches(isAcceptingBatches && !isClosed)
                .build();
        rootStreams.forEach(stream -> stream.publishState(state));
    }

    @Override
    public synchronized void close() {
        refreshConnections(List.of());
        isClosed = true;
        rootStreams.forEach(RootStream::close);
    }
}
