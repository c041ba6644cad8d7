package io.tidemark.indexer;

import io.tidemark.api.cluster.Assignments;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.BeginAttempt;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CommandResult;
import io.tidemark.api.proto.EditManifests;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.indexer.task.Task;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the upload attempt and commits the edits of many tasks in one command, with one command in flight. An unknown
 * outcome or an unexplained rejection ends the attempt. Confined to the coordinator thread.
 */
final class EditCommitter {
    static final long NO_ATTEMPT = -1;

    private static final Logger LOG = LoggerFactory.getLogger(EditCommitter.class);
    private static final long BATCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final String nodeName;
    private final ControllerClient controller;
    private final Executor coordinator;
    private final Consumer<Task> finishListener;
    private final Runnable attemptListener;
    private final TakeoverDelay takeoverDelay = new TakeoverDelay(this::sumFlushedTimestamps);
    private final List<Task> readyTasks = new ArrayList<>();
    private long attemptId = NO_ATTEMPT;
    private boolean isCommandInFlight;
    private long nextCommandNanos = System.nanoTime();

    /** @param finishListener receives each added task once, whatever its outcome */
    EditCommitter(
            String nodeName,
            ControllerClient controller,
            Executor coordinator,
            Consumer<Task> finishListener,
            Runnable attemptListener) {
        this.nodeName = nodeName;
        this.controller = controller;
        this.coordinator = coordinator;
        this.finishListener = finishListener;
        this.attemptListener = attemptListener;
    }

    long getAttemptId() {
        return attemptId;
    }

    void addTask(Task task) {
        if (task.getEdit().getAttemptId() == attemptId) {
            readyTasks.add(task);
        } else {
            finishListener.accept(task);
        }
    }

    /** @param areTasksRunning if false, no further edit is about to join the batch */
    void submitCommand(boolean areTasksRunning) {
        if (isCommandInFlight) {
            return;
        }
        boolean isDue = System.nanoTime() - nextCommandNanos >= 0;
        if (attemptId == NO_ATTEMPT) {
            if (isDue && takeoverDelay.hasEnded(System.nanoTime())) {
                beginAttempt();
            }
        } else if (!readyTasks.isEmpty() && (isDue || !areTasksRunning)) {
            submitEdits();
        }
    }

    private void beginAttempt() {
        nextCommandNanos = System.nanoTime() + RETRY_DELAY_NANOS;
        Command.Builder command =
                Command.newBuilder().setBeginAttempt(BeginAttempt.newBuilder().setNodeName(nodeName));
        sendCommand(command, result -> {
            if (result != null) {
                attemptId = result.getAttemptId();
                attemptListener.run();
            }
        });
    }

    private void submitEdits() {
        nextCommandNanos = System.nanoTime() + BATCH_INTERVAL_NANOS;
        List<Task> tasks = List.copyOf(readyTasks);
        readyTasks.clear();
        EditManifests.Builder edits = EditManifests.newBuilder().setNodeName(nodeName);
        tasks.forEach(task -> edits.addEdits(task.getEdit()));
        sendCommand(Command.newBuilder().setEditManifests(edits), result -> finishEdits(tasks, result));
    }

    private void finishEdits(List<Task> tasks, @Nullable CommandResult result) {
        int failedCount = 0;
        for (int i = 0; i < tasks.size(); i++) {
            Task task = tasks.get(i);
            if (result != null && result.getEditApplied(i)) {
                task.handleCommit();
            } else if (result == null || !(hasLostInput(task) || spansLoadedSegment(task))) {
                failedCount++;
            }
            finishListener.accept(task);
        }
        if (result != null && attemptId != NO_ATTEMPT && result.getAttemptId() > attemptId) {
            LOG.warn(
                    "Another process uses --name {}; this indexer is idle while that one flushes. Stop one of them",
                    nodeName);
            endAttempt();
            takeoverDelay.startDelay(System.nanoTime());
        } else if (failedCount > 0) {
            LOG.warn("Ending attempt {}: {} of {} edits are not confirmed", attemptId, failedCount, tasks.size());
            endAttempt();
        }
    }

    private long sumFlushedTimestamps() {
        ClusterView view = controller.getView();
        return Assignments.getPartitions(view, nodeName, Role.INDEXER).stream()
                .mapToLong(partition -> view.getManifest(partition).getFlushedTs())
                .sum();
    }

    /** Also ends a takeover delay, because the placement decides between processes at different addresses. */
    void endAttempt() {
        takeoverDelay.cancelDelay();
        attemptId = NO_ATTEMPT;
        readyTasks.forEach(finishListener);
        readyTasks.clear();
    }

    /** A history segment can expire while it is merged. That rejection must not abort the other tasks. */
    private boolean hasLostInput(Task task) {
        return !controller.getView().getManifest(task.getPartition()).getSegmentsList().stream()
                .map(SegmentInfo::getName)
                .toList()
                .containsAll(task.getInputNames());
    }

    /** A bulk load can attach a segment between a flush's records and the segments that it merges. */
    private boolean spansLoadedSegment(Task task) {
        return controller.getView().getManifest(task.getPartition()).getSegmentsList().stream()
                .filter(segment -> segment.getLoadTs() != 0
                        && !task.getEdit().getRemovedSegmentsList().contains(segment.getName()))
                .anyMatch(loaded -> task.getEdit().getAddedSegmentsList().stream()
                        .anyMatch(added -> added.getAfterTs() < loaded.getAfterTs()
                                && loaded.getAfterTs() < added.getThroughTs()));
    }

    /** The consumer receives null if the outcome is unknown. */
    private void sendCommand(Command.Builder command, Consumer<@Nullable CommandResult> resultConsumer) {
        isCommandInFlight = true;
        var _ = controller
                .submitCommand(command.build())
                .whenComplete((result, failure) -> coordinator.execute(() -> {
                    isCommandInFlight = false;
                    if (failure != null) {
                        LOG.warn("The outcome of {} is unknown: {}", command.getKindCase(), failure.toString());
                    }
                    resultConsumer.accept(result);
                }));
    }
}
