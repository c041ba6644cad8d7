package io.tidemark.query.tree;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.query.Deadline;
import io.tidemark.query.DurationCounter;
import io.tidemark.query.Scheduler;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.batch.QueryBatch;
import io.tidemark.query.merge.ResultMerger;
import io.tidemark.query.route.Router;
import io.tidemark.query.stream.BatchTarget;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tasks with one scope, which a merger sends as one batch, so that its cost for each reader does not grow with the number of roots. */
final class JoinedBatch implements Scatter.Listener {
    /** Larger tasks stay alone, because a batch cannot be divided between messages. */
    private static final int MAX_JOINED_TASK_BYTES = 16 << 10;

    private static final int MAX_TASK_COUNT = 64;

    /** A scatter derives its hedges and reports from one timeout, so those of its tasks differ by less than a factor of 2. */
    private record JoinKey(BatchScope scope, int roundedTimeoutMs) {}

    private record Query(MergeTask task, int indexInTask, ResultReservation reservation) {}

    private final List<MergeTask> tasks;
    private final List<Query> queries = new ArrayList<>();
    private final DurationCounter rounds;
    private final Scheduler scheduler;
    private final long startNanos;

    JoinedBatch(List<MergeTask> tasks, ResultQuota quota, DurationCounter rounds, Scheduler scheduler) {
        this.tasks = tasks;
        this.rounds = rounds;
        this.scheduler = scheduler;
        startNanos = scheduler.readNanos();
        for (MergeTask task : tasks) {
            for (int index = 0; index < task.batch().queryCount(); index++) {
                queries.add(new Query(
                        task,
                        index,
                        new ResultReservation(quota, task.batch().scope().collectionId(), /* isAtMerger= */ true)));
            }
        }
    }

    /** Returns the groups of {@code tasks} that can be joined. */
    static List<List<MergeTask>> groupTasks(List<MergeTask> tasks) {
        List<List<MergeTask>> groups = new ArrayList<>();
        Map<JoinKey, List<MergeTask>> openGroups = new HashMap<>();
        for (MergeTask task : tasks) {
            if (task.batch().encodedQueries().size() > MAX_JOINED_TASK_BYTES) {
                groups.add(List.of(task));
                continue;
            }
            JoinKey key = new JoinKey(
                    task.batch().scope(), Integer.highestOneBit(task.deadline().timeoutMs()));
            List<MergeTask> group = openGroups.get(key);
            if (group == null || group.size() == MAX_TASK_COUNT) {
                group = new ArrayList<>();
                groups.add(group);
                openGroups.put(key, group);
            }
            group.add(task);
        }
        return groups;
    }

    void startScatter(ScatterRunner runner, Router router, Set<BatchTarget> unflushedTargets) {
        Scatter scatter = runner.startScatter(
                QueryBatch.joinBatches(Lists.transform(tasks, MergeTask::batch)), this, router, unflushedTargets);
        int queryCount = 0;
        for (MergeTask task : tasks) {
            int start = queryCount;
            int end = start + task.batch().queryCount();
            task.canceller().complete(() -> scatter.cancelQueries(start, end));
            queryCount = end;
        }
    }

    @Override
    public Deadline getDeadline(int queryIndex) {
        return queries.get(queryIndex).task.deadline();
    }

    @Override
    public ResultReservation getReservation(int queryIndex) {
        return queries.get(queryIndex).reservation;
    }

    @Override
    public void completeQuery(int queryIndex, List<ReaderResponse> parts) {
        Query query = queries.get(queryIndex);
        if (parts.getFirst().hasHits() || parts.getFirst().hasCandidates()) {
            rounds.recordDuration(scheduler.readNanos() - startNanos);
        }
        if (parts.getFirst().getHits().getFacetsCount() == 0) {
            mergeResults(query, parts);
            return;
        }
        // Facets can have millions of values.
        scheduler.startTask(() -> {
            mergeResults(query, parts);
            query.task.sink().flushResults();
        });
    }

    private void mergeResults(Query query, List<ReaderResponse> parts) {
        try {
            query.task.sink().addResult(query.indexInTask, ResultMerger.mergeResults(parts));
        } finally {
            releaseReservation(query.task, query.reservation);
        }
    }

    /** A merge permit also covers the merged result until it is sent, unless its root is silent until the deadline. */
    private void releaseReservation(MergeTask task, ResultReservation reservation) {
        if (reservation.exceedsQuota()) {
            task.sink().runAfterDelivery(reservation::releaseBytes);
            scheduler.scheduleTask(
                    reservation::releaseBytes, Math.max(0, task.deadline().getExpiryNanos() - scheduler.readNanos()));
        } else {
            reservation.releaseBytes();
        }
    }

    @Override
    public void reportMissingPartitions(BitSet partitions) {
        ByteString encoded = ByteString.copyFrom(partitions.toByteArray());
        tasks.forEach(task -> task.sink().reportMissingPartitions(encoded));
    }

    @Override
    public void flushResults() {
        tasks.forEach(task -> task.sink().flushResults());
    }
}
