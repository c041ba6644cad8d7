package io.tidemark.query.tree;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.BatchResponse;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.query.Deadline;
import io.tidemark.query.Scheduler;
import io.tidemark.query.batch.QueryBatch;
import io.tidemark.query.merge.ResultMerger;
import io.tidemark.query.route.ReaderRouter;
import io.tidemark.query.stream.BatchSink;
import io.tidemark.query.stream.BatchTarget;
import io.tidemark.query.stream.InboundBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** A broker's merger. It sends the batches of all roots to its readers together, and merges each query's results. Thread-safe. */
final class Merger implements BatchTarget {
    private final ReaderRouter router;
    private final ScatterRunner runner;
    private final Scheduler scheduler;
    private final ResultQuota resultQuota;
    private final BatchWindow<MergeTask> window;
    private final Queue<MergeTask> localTasks = new ConcurrentLinkedQueue<>();
    private final LongAdder remoteQueryCount = new LongAdder();

    Merger(ReaderRouter router, ScatterRunner runner, Scheduler scheduler, ResultQuota resultQuota) {
        this.router = router;
        this.runner = runner;
        this.scheduler = scheduler;
        this.resultQuota = resultQuota;
        window = new BatchWindow<>(scheduler, this::dispatchTasks);
    }

    long getRemoteQueryCount() {
        return remoteQueryCount.sum();
    }

    /** Takes the batches of one message from another broker. */
    void acceptBatches(List<InboundBatch> batches) {
        List<MergeTask> tasks = new ArrayList<>();
        for (InboundBatch inbound : batches) {
            MergeTask task = new MergeTask(inbound.getBatch(), inbound.getDeadline(), new RemoteSink(inbound));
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
            window.addItems(
                    tasks,
                    BatchWindow.computeIntervalNanos(router.pool()
                            .estimateReaderCount(tasks.getFirst().batch.scope().partitions())));
        }
    }

    private void dispatchTasks(List<MergeTask> tasks) {
        Set<BatchTarget> targets = new LinkedHashSet<>();
        for (MergeTask task : tasks) {
            task.scatter.complete(runner.startScatter(task.batch, task, router, targets));
        }
        targets.forEach(BatchTarget::flushBatches);
    }

    /** Replaces the results for a root that does not read, because no reservation on this broker covers them. */
    private record RemoteSink(InboundBatch batch) implements BatchSink {
        private static final ReaderResponse REFUSAL = ResultMerger.createFailure(
                new TidemarkException(ErrorCode.OVERLOADED, "The broker has not read the merger's earlier responses"));

        @Override
        public void addResult(int queryIndex, ReaderResponse result) {
            batch.addResult(queryIndex, batch.isCongested() && !result.hasFailure() ? REFUSAL : result);
        }

        @Override
        public void reportMissingPartitions(ByteString partitions) {
            batch.reportMissingPartitions(partitions);
        }

        @Override
        public void flushResults() {
            batch.flushResults();
        }
    }

    private final class MergeTask implements Scatter.Listener {
        final QueryBatch batch;
        final CompletableFuture<Scatter> scatter = new CompletableFuture<>();
        private final Deadline deadline;
        private final BatchSink sink;
        private final ResultReservation[] reservations;

        MergeTask(QueryBatch batch, Deadline deadline, BatchSink sink) {
            this.batch = batch;
            this.deadline = deadline;
            this.sink = sink;
            reservations = new ResultReservation[batch.queryCount()];
            Arrays.setAll(
                    reservations,
                    _ -> new ResultReservation(resultQuota, batch.scope().collectionId()));
        }

        void cancelTask() {
            var _ = scatter.thenAccept(Scatter::cancelBatch);
        }

        @Override
        public Deadline getDeadline(int queryIndex) {
            return deadline;
        }

        @Override
        public ResultReservation getReservation(int queryIndex) {
            return reservations[queryIndex];
        }

        @Override
        public void completeQuery(int queryIndex, List<ReaderResponse> parts) {
            if (parts.getFirst().getHits().getFacetsCount() == 0) {
                mergeResults(queryIndex, parts);
                return;
            }
            // Facets can have millions of values.
            scheduler.startTask(() -> {
                mergeResults(queryIndex, parts);
                sink.flushResults();
            });
        }

        private void mergeResults(int queryIndex, List<ReaderResponse> parts) {
            try {
                sink.addResult(queryIndex, ResultMerger.mergeResults(parts));
            } finally {
                reservations[queryIndex].releaseBytes();
            }
        }

        @Override
        public void reportMissingPartitions(BitSet partitions) {
            sink.reportMissingPartitions(ByteString.copyFrom(partitions.toByteArray()));
        }

        @Override
        public void flushResults() {
            sink.flushResults();
        }
    }
}
