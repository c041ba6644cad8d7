package io.tidemark.reader.replica;

import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Paces log application on a busy machine for a short time after a restart. Uncompiled vector code costs many times the CPU,
 * which it would take from the JIT compiler and from the peer that has the load. See {@code journal/three-failures.md}.
 */
final class RestartPacer {
    private static final Duration COLD_DURATION = Duration.ofSeconds(20);

    private final Executor pacedExecutor;
    private volatile long coldEndNanos;

    /** @param pacedExecutor runs a step on the calling thread, and then waits for its CPU budget */
    RestartPacer(boolean isRestart, Executor pacedExecutor) {
        this.pacedExecutor = pacedExecutor;
        coldEndNanos = System.nanoTime() + (isRestart ? COLD_DURATION.toNanos() : 0);
    }

    void stopPacing() {
        coldEndNanos = System.nanoTime();
    }

    void runStep(Runnable step) {
        if (System.nanoTime() - coldEndNanos < 0) {
            pacedExecutor.execute(step);
        } else {
            step.run();
        }
    }
}
