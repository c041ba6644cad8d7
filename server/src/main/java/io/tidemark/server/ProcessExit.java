package io.tidemark.server;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.server.identity.IdentityException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes every exit of a node name its cause, without letting a blocked standard error prevent that exit. */
public final class ProcessExit {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessExit.class);
    private static final Duration LOG_TIMEOUT = Duration.ofSeconds(2);
    /** The JVM runs the shutdown hooks from a thread with the signal's name and this suffix. */
    private static final String SIGNAL_THREAD_SUFFIX = " handler";

    private ProcessExit() {}

    /** Halts at an uncaught exception, and logs a signal that stops the process. */
    public static void installHandlers() {
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
        Runtime.getRuntime().addShutdownHook(new Thread(ProcessExit::logSignal));
    }

    /** The other nodes tolerate a dead node better than one that has lost a thread. */
    static void haltProcess(Throwable failure) {
        try {
            runWithTimeout(() -> {
                if (failure instanceof IdentityException) {
                    LOG.error("Stopping: {}", failure.getMessage());
                } else {
                    LOG.error("Stopping after an unrecoverable failure", failure);
                }
            });
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    private static void logSignal() {
        Thread.getAllStackTraces().keySet().stream()
                .map(Thread::getName)
                .filter(name -> name.startsWith("SIG") && name.endsWith(SIGNAL_THREAD_SUFFIX))
                .findFirst()
                .ifPresent(name ->
                        runWithTimeout(() -> LOG.info("Stopping at {}", name.replace(SIGNAL_THREAD_SUFFIX, ""))));
    }

    private static void runWithTimeout(Runnable logCall) {
        try {
            Uninterruptibles.joinUninterruptibly(Thread.ofPlatform().daemon().start(logCall), LOG_TIMEOUT);
        } catch (OutOfMemoryError _) {
            // No thread can start, which is probably the failure to report.
            logCall.run();
        }
    }
}
