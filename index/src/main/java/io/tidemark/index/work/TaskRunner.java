package io.tidemark.index.work;

import java.util.function.IntConsumer;

/**
 * The threads that a caller lends to one batch, which splits its rows and its queries among them. No result depends on the split.
 *
 * <p>Each task opens its own {@code ProtectedRead}, and no address passes between tasks. The caller of a batch must therefore not be
 * within one: above the memory budget, a task would wait for that read to end.
 */
public interface TaskRunner {
    TaskRunner SERIAL = new TaskRunner() {
        @Override
        public int getThreadCount() {
            return 1;
        }

        @Override
        public void runTasks(int taskCount, IntConsumer task) {
            for (int index = 0; index < taskCount; index++) {
                task.accept(index);
            }
        }
    };

    /** Returns the number of threads that can run tasks, including the calling one. It affects only the number of tasks. */
    int getThreadCount();

    /**
     * Runs {@code task} once for each index in [0, taskCount), starting them in ascending order, on the calling thread and on any lent ones.
     * Tasks never wait for each other. The call happens before each task, and each task before the return. If a task throws, others
     * may be skipped, and the call rethrows that exception after all running tasks have ended.
     */
    void runTasks(int taskCount, IntConsumer task);
}
