package io.tidemark.indexer;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.log.LogClient.LogConsumer;
import io.tidemark.api.log.Mutation;
import io.tidemark.platform.CpuBudget;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.lucene.util.IOSupplier;

/**
 * Keeps the drain of a backlog that is older than the subscription from saturating a shared machine. A backlog of a running
 * bulk load is not paced, because it would then grow. See {@code journal/delta-backlog.md}. Thread-safe.
 */
final class DrainPacer {
    /** A smaller backlog takes about a second. */
    static final int MIN_BACKLOG_MUTATION_COUNT = 50_000;
    /** The CPU time that reading one mutation takes from the log node and from this node's garbage collector. */
    private static final long MUTATION_CPU_NANOS = 3_000;

    /** The budget may be less than new writes need, so pacing ends after this time. */
    private static final long MAX_DRAIN_NANOS = Duration.ofMinutes(20).toNanos();

    private final CpuBudget budget = new CpuBudget();
    private volatile boolean hasBacklog;
    private volatile long subscriptionNanos;

    /** @param backlogTs mutations through this timestamp are the backlog */
    LogConsumer paceConsumer(LogConsumer consumer, long backlogTs) {
        subscriptionNanos = System.nanoTime();
        return new LogConsumer() {
            private long backlogMutationCount;

            @Override
            public void applyMutations(List<Mutation> mutations, long throughTs) {
                consumer.applyMutations(mutations, throughTs);
                if (throughTs > backlogTs) {
                    return;
                }
                backlogMutationCount += mutations.size();
                if (backlogMutationCount >= MIN_BACKLOG_MUTATION_COUNT) {
                    hasBacklog = true;
                }
                if (isDraining()) {
                    budget.spendCpu(MUTATION_CPU_NANOS * mutations.size());
                }
            }

            @Override
            public void handleFailure(TidemarkException failure) {
                consumer.handleFailure(failure);
            }
        };
    }

    boolean isDraining() {
        return hasBacklog && System.nanoTime() - subscriptionNanos < MAX_DRAIN_NANOS;
    }

    void endDrain() {
        hasBacklog = false;
    }

    <T> T callTask(IOSupplier<T> task) throws IOException {
        return isDraining() ? budget.callTask(task::get) : task.get();
    }
}
