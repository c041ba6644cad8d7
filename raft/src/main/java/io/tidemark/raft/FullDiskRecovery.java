package io.tidemark.raft;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.platform.DiskFullException;
import io.tidemark.platform.DiskLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restarts a member, instead of stopping the process, if it fails on a full disk. A member claims space before each
 * append, but another program can take that space first. The {@link RecoveryGuard} makes the restart as safe as a crash.
 */
final class FullDiskRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(FullDiskRecovery.class);

    private final Path directory;
    private final Consumer<Throwable> fatalFailureHandler;
    private final RateLimiter warningRate = RateLimiter.create(1.0 / 60);
    private volatile boolean needsRestart;

    interface Step {
        void run() throws IOException;
    }

    FullDiskRecovery(Path directory, Consumer<Throwable> fatalFailureHandler) {
        this.directory = directory;
        this.fatalFailureHandler = fatalFailureHandler;
    }

    /** For the failures of a running member. Those of its state machine are unchecked, and always fatal. */
    void handleFailure(Throwable failure) {
        if (!(failure instanceof IOException && (needsRestart || isCausedByFullDisk(failure)))) {
            fatalFailureHandler.accept(failure);
        } else if (!needsRestart) {
            LOG.warn(
                    "The disk of {} is full; restarting the member once it has space: {}",
                    directory,
                    failure.toString());
            needsRestart = true;
        }
    }

    boolean needsRestart() {
        return needsRestart;
    }

    /** Call this after the previous member is closed. */
    void prepareStart() throws IOException {
        DiskLimits.claimSmallFiles(directory);
        needsRestart = false;
    }

    /** Runs a step that the caller repeats, and ignores its failure on a full disk. */
    void runStep(Step step) throws IOException {
        try {
            step.run();
        } catch (IOException | RuntimeException failure) {
            if (!isCausedByFullDisk(failure)) {
                throw failure;
            }
            if (warningRate.tryAcquire()) {
                LOG.warn(
                        "The Raft member in {} cannot run until its disk has space: {}", directory, failure.toString());
            }
        }
    }

    /** Java has no type for ENOSPC. Its message depends on the locale, and the space may be free again by now. */
    private boolean isCausedByFullDisk(Throwable failure) {
        return Throwables.getRootCause(failure) instanceof IOException cause
                && (cause instanceof DiskFullException
                        || cause.toString().contains("No space left on device")
                        || DiskLimits.getDisk(directory).readUnreservedBytes() < 0);
    }
}
