package io.tidemark.index.partition;

import com.google.common.collect.Iterables;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.segment.SegmentWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes each {@link CollectionBacklog} of a partition as runs, one file in each task, while the partition goes on applying
 * the other collections. See journal/collection-backlogs.md.
 */
final class BacklogApplier {
    private static final Logger LOGGER = LoggerFactory.getLogger(BacklogApplier.class);
    private static final Executor RETRY_TIMER = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Runnable::run);

    private final PartitionOptions options;
    private final PartitionState state;
    private final DeltaCompactor compactor;
    private final SegmentWriter writer;
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    BacklogApplier(Path runDirectory, PartitionOptions options, PartitionState state, DeltaCompactor compactor) {
        this.options = options;
        this.state = state;
        this.compactor = compactor;
        this.writer = new SegmentWriter(runDirectory, options.components(), options.headOperationLimit());
    }

    /** Ensures that each backlog has a task. It throws a task's unchecked failure once, and the next call repeats that task. */
    void scheduleTasks() throws IOException {
        throwFailure();
        state.getBacklogs().forEach(this::scheduleTask);
        throwFailure();
    }

    private void throwFailure() throws IOException {
        Throwable cause = failure.getAndSet(null);
        if (cause != null) {
            throw IOUtils.rethrowAlways(cause);
        }
    }

    private void scheduleTask(CollectionBacklog backlog) {
        if (backlog.trySetScheduled()) {
            submitTask(backlog);
        }
    }

    private void submitTask(CollectionBacklog backlog) {
        options.backlogExecutors().apply(backlog.getCollectionId()).execute(() -> runTask(backlog));
    }

    private void runTask(CollectionBacklog backlog) {
        try {
            MutationFile file = state.freezeBacklogFile(backlog);
            if (file != null) {
                writeRun(backlog, file);
            }
            processEndedRows(backlog.getCollectionId());
            if (state.advanceBacklog(backlog)) {
                submitTask(backlog);
            }
        } catch (IOException cause) {
            // A run that does not fit on the disk must not stop the other collections.
            if (!state.isClosed()) {
                LOGGER.warn(
                        "Cannot apply the backlog of collection {}; retrying: {}",
                        backlog.getCollectionId(),
                        cause.toString());
            }
            RETRY_TIMER.execute(backlog::clearScheduled);
        } catch (RuntimeException | Error cause) {
            failure.set(cause);
            backlog.clearScheduled();
        }
    }

    private void writeRun(CollectionBacklog backlog, MutationFile file) throws IOException {
        // Runs precede heads, so no head may keep an older operation of the collection.
        compactor.compactDelta();
        try (SourceList sources = state.acquireSources()) {
            List<Mutation> mutations = file.readMutations(sources.flushedTs);
            long firstTs =
                    mutations.isEmpty() ? Long.MAX_VALUE : mutations.getFirst().commitTs();
            Retention retention = options.retention().get();
            List<SegmentInfo> runs = writer.flushRun(
                    PartitionState.createSourceName(),
                    mutations,
                    retention,
                    sources.newestFirst.subList(sources.heads.size(), sources.newestFirst.size()),
                    () -> state.isClosed()
                            || state.peekSources().flushedTs >= firstTs
                            || retention.isCollectionDropped().test(backlog.getCollectionId()));
            compactor.appendBacklogRuns(backlog, firstTs, runs);
        }
    }

    /** Queries would do this on the threads that all collections share. */
    private void processEndedRows(long collectionId) {
        try (SourceList sources = state.acquireSources()) {
            for (Segment segment : Iterables.concat(sources.segments, sources.runs)) {
                options.components().forEach(component -> segment.processEndedRows(component, collectionId));
            }
        }
    }
}
