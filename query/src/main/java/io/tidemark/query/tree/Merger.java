package io.tidemark.query.tree;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.BatchResponse;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.query.Deadline;
import io.tidemark.query.DurationCounter;
import io.tidemark.query.Scheduler;
import io.tidemark.query.batch.QueryBatch;
import io.tidemark.query.merge.ResultMerger;
import io.tidemark.query.route.ReaderRouter;
import io.tidemark.query.stream.BatchSink;
import io.tidemark.query.stream.BatchTarget;
import io.tidemark.query.stream.InboundBatch;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** A broker's merger. It sends the batches of all roots to its readers together, and merges each query's results. Thread-safe. */
final class Merger implements BatchTarget {
    /** Roots dispatch at phase 0, and their messages have this share of an interval to arrive. */
    private static final double DISPATCH_PHASE = 0.35;

    /** Results that complete within this fraction of an interval share a message to their root. */
    private static final int FLUSHES_PER_INTERVAL = 4;

    private final ReaderRouter router;
    private final ScatterRunner runner;
    private final Scheduler scheduler;
    private final ResultQuota resultQuota;
    private final BatchWindow<MergeTask> window;
    private final BatchWindow<InboundBatch> flushWindow;
    private final Queue<MergeTask> localTasks = new ConcurrentLinkedQueue<>();
    private final LongAdder remoteQueryCount = new LongAdder();

    private final DurationCounter keywordRounds = new DurationCounter();
    private final DurationCounter vectorRounds = new DurationCounter();

    private volatile long intervalNanos;

    Merger(ReaderRouter router, ScatterRunner runner, Scheduler scheduler, ResultQuota resultQuota) {
        this.router = router;
        this.runner = runner;
        this.scheduler = scheduler;
        this.resultQuota = resultQuota;
        window = new BatchWindow<>(scheduler, DISPATCH_PHASE, this::dispatchTasks);
        flushWindow = new BatchWindow<>(scheduler, 0, batches -> batches.forEach(InboundBatch::flushResults));
    }

    /** Sets the time between dispatches under load. */
    void setIntervalNanos(long intervalNanos) {
        this.intervalNanos = intervalNanos;
    }

    long getRemoteQueryCount() {
        return remoteQueryCount.sum();
    }

    DurationCounter getRounds(Lane lane) {
        return lane == Lane.KEYWORD ? keywordRounds : vectorRounds;
    }

    /** Takes the batches of one message from another broker. */
    void acceptBatches(List<InboundBatch> batches) {
        List<MergeTask> tasks = new ArrayList<>();
        for (InboundBatch inbound : batches) {
            MergeTask task = new MergeTask(inbound.getBatch(), inbound.getDeadline(), new RemoteSink(inbound, this));
            inbound.addCancellationListener(task::cancelTask);
            remoteQueryCount.add(inbound.getBatch().queryCount());
            tasks.add(task);
        }
        addTasks(tasks);
    }

    /** Takes a batch of this broker's own root. */
    @Override
    public Runnable queueBatch(QueryBatch batch, int timeoutMs, Consumer<BatchResponse> listener) {
        MergeTask task = new MergeTask(batch, new Deadline(scheduler.readNanos(), timeoutMs), new BatchSink() {
            @Override
            public void addResult(int queryIndex, ReaderResponse result) {
                listener.accept(BatchResponse.newBuilder()
                        .addQueryIndexes(queryIndex)
                        .addResults(result)
                        .build());
            }

            @Override
            public void reportMissingPartitions(ByteString partitions) {
                listener.accept(BatchResponse.newBuilder()
                        .setMissingPartitions(partitions)
                        .build());
            }

            @Override
            public void flushResults() {}
        });
        localTasks.add(task);
        return task::cancelTask;
    }

    @Override
    public void flushBatches() {
        List<MergeTask> tasks = new ArrayList<>();
        for (MergeTask task = localTasks.poll(); task != null; task = localTasks.poll()) {
            tasks.add(task);
        }
        addTasks(tasks);
    }

    @Override
    public String toString() {
        return "the local merger";
    }

    private void addTasks(List<MergeTask> tasks) {
        if (!tasks.isEmpty()) {
            window.addItems(tasks, intervalNanos);
        }
    }

    private void dispatchTasks(List<MergeTask> tasks) {
        Set<BatchTarget> targets = new LinkedHashSet<>();
        for (List<MergeTask> group : JoinedBatch.groupTasks(tasks)) {
            new JoinedBatch(
                            group,
                            resultQuota,
                            getRounds(group.getFirst().batch().scope().lane()),
                            scheduler)
                    .startScatter(runner, router, targets);
        }
        targets.forEach(BatchTarget::flushBatches);
    }

    /** Replaces the results for a root that does not read, because no reservation on this broker covers them. */
    private record RemoteSink(InboundBatch batch, Merger merger) implements BatchSink {
        private static final ReaderResponse REFUSAL = ResultMerger.createFailure(
                new TidemarkException(ErrorCode.OVERLOADED, "The broker has not read the merger's earlier responses"));

        @Override
        public void addResult(int queryIndex, ReaderResponse result) {
            batch.addResult(queryIndex, batch.isCongested() && !result.hasFailure() ? REFUSAL : result);
        }

        @Override
        public void runAfterDelivery(Runnable task) {
            batch.runAfterDelivery(task);
        }

        @Override
        public void reportMissingPartitions(ByteString partitions) {
            batch.reportMissingPartitions(partitions);
        }

        @Override
        public void flushResults() {
            merger.flushWindow.addItems(List.of(batch), merger.intervalNanos / FLUSHES_PER_INTERVAL);
        }
    }
}
