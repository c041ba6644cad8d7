package io.tidemark.cli.bulk;

import io.tidemark.cli.backup.ParallelTasks;
import io.tidemark.index.work.TaskRunner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CancellationException;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Runs the parts of a merge on threads of their own. In the shared pool, they would wait for the ranges of all later partitions. */
record MergeThreads(int threadCount) implements TaskRunner {
    @Override
    public int getThreadCount() {
        return threadCount;
    }

    @Override
    public void runTasks(int taskCount, IntConsumer task) {
        if (threadCount == 1) {
            SERIAL.runTasks(taskCount, task);
            return;
        }
        try {
            ParallelTasks.runForEach(IntStream.range(0, taskCount).boxed().toList(), threadCount, task::accept);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The merge was interrupted");
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
