package io.tidemark.indexer;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ErasurePlans;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.indexer.task.Task;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the indexer's {@code cleaned_ts}. For a cut, it waits for the tasks that were unfinished then, cleans the local
 * cache, and has the objects that those tasks abandoned deleted. Only the coordinator thread advances it.
 */
final class IndexerErasureTracker {
    private final ClusterView view;
    private final Supplier<Predicate<String>> startedTaskKeys;
    private final Function<Predicate<String>, CompletableFuture<?>> orphanScanner;
    private final Set<Task> unfinishedTasks = new HashSet<>();
    private final Set<Task> awaitedTasks = new HashSet<>();
    /** The output keys of the tasks that had started at {@link #checkedTs}. */
    private Predicate<String> checkedTaskKeys = _ -> false;

    private @Nullable CompletableFuture<?> orphanScan;
    /** The cut that is being checked, if it is above {@link #cleanedTs}. */
    private long checkedTs;

    private volatile long cleanedTs;

    IndexerErasureTracker(
            ClusterView view,
            Supplier<Predicate<String>> startedTaskKeys,
            Function<Predicate<String>, CompletableFuture<?>> orphanScanner) {
        this.view = view;
        this.startedTaskKeys = startedTaskKeys;
        this.orphanScanner = orphanScanner;
    }

    void addTask(Task task) {
        unfinishedTasks.add(task);
    }

    void removeTask(Task task) {
        unfinishedTasks.remove(task);
        awaitedTasks.remove(task);
    }

    /** @param cacheCleaner deletes the local files that no manifest or task uses; returns false if some remain */
    void advanceCleanup(BooleanSupplier cacheCleaner) {
        if (checkedTs == cleanedTs) {
            long latestTs = view.getLatestCut().getTs();
            if (!ErasurePlans.isCleanupDue(view.getErasurePlan(), cleanedTs, latestTs)) {
                return;
            }
            checkedTs = latestTs;
            checkedTaskKeys = startedTaskKeys.get();
            awaitedTasks.addAll(unfinishedTasks);
        }
        if (orphanScan == null && awaitedTasks.isEmpty() && cacheCleaner.getAsBoolean()) {
            orphanScan = orphanScanner.apply(checkedTaskKeys);
        }
        if (orphanScan != null && orphanScan.state() == Future.State.SUCCESS) {
            orphanScan = null;
            cleanedTs = checkedTs;
        }
    }

    void fillReport(NodeReport.Builder report) {
        report.putCleanedTs(Role.INDEXER.getWireName(), cleanedTs);
    }
}
