package io.tidemark.platform;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Threads that yield the CPU: large requests to searches and log application, and merges and log replay to all of them. A thread that
 * one of them starts inherits its priority. See {@code journal/three-failures.md}.
 */
public final class BackgroundThreads {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundThreads.class);
    private static final int PRIO_PROCESS = 0;
    private static final int CALLING_THREAD = 0;
    /** A tenth of a normal thread's weight, so background work still advances on a saturated machine. */
    private static final int NICE_VALUE = 10;

    private static final int LONG_TASK_NICE_VALUE = 5;

    private BackgroundThreads() {}

    public static ThreadFactory createFactory(String namePrefix) {
        return createFactory(namePrefix, NICE_VALUE);
    }

    /** For long tasks that somebody waits for, which yield to searches and log application but not to merges. */
    public static ThreadFactory createLongTaskFactory(String namePrefix) {
        return createFactory(namePrefix, LONG_TASK_NICE_VALUE);
    }

    private static ThreadFactory createFactory(String namePrefix, int niceValue) {
        ThreadFactory factory = Thread.ofPlatform().daemon().name(namePrefix, 0).factory();
        return task -> factory.newThread(() -> {
            lowerPriority(CALLING_THREAD, niceValue);
            task.run();
        });
    }

    /** A parallel stream that starts in this pool stays in it. */
    public static ForkJoinPool createForkJoinPool(int parallelism) {
        return new ForkJoinPool(
                parallelism,
                pool -> new ForkJoinWorkerThread(pool) {
                    @Override
                    protected void onStart() {
                        lowerPriority(CALLING_THREAD, NICE_VALUE);
                    }
                },
                null,
                false);
    }

    /** The JVM ignores {@link Thread#setPriority} on Linux. On other systems, setpriority affects the whole process. */
    @SuppressWarnings("restricted") // The launcher enables native access.
    private static void lowerPriority(int threadId, int niceValue) {
        if (!System.getProperty("os.name").equals("Linux")) {
            return;
        }
        try {
            Linker linker = Linker.nativeLinker();
            ValueLayout.OfInt integer = ValueLayout.JAVA_INT;
            int _ = (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("setpriority"),
                            FunctionDescriptor.of(integer, integer, integer, integer))
                    .invokeExact(PRIO_PROCESS, threadId, niceValue);
        } catch (Throwable e) {
            LOGGER.warn("Cannot lower the priority of a background thread: {}", e.toString());
        }
    }
}
