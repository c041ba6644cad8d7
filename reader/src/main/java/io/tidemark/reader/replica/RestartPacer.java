package io.tidemark.reader.replica;

import io.tidemark.api.node.CpuBudget;
import java.time.Duration;

/**
 * Paces log application on a busy machine for a short time after a restart. Uncompiled vector code costs many times the CPU,
 * which it would take from the JIT compiler and from the peer that has the load. See {@code journal/three-failures.md}.
 */
final class RestartPacer {
    private static final Duration COLD_DURATION = Duration.ofSeconds(20);

    private final CpuBudget budget = new CpuBudget();
    private final long coldEndNanos;

    RestartPacer(boolean isRestart) {
        coldEndNanos = System.nanoTime() + (isRestart ? COLD_DURATION.toNanos() : 0);
    }

    void runStep(Runnable step) {
        if (System.nanoTime() - coldEndNanos < 0) {
            budget.runStep(step);
        } else {
            step.run();
        }
    }
}
