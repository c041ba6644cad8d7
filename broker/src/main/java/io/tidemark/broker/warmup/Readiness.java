package io.tidemark.broker.warmup;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts the {@link WarmUp} once the cluster serves enough rows. Only a broker that has never been ready waits for it,
 * so the warm-up during a cluster's first load turns no client away. Thread-safe.
 */
public final class Readiness {
    private final Runnable clusterCheck;
    private final BooleanSupplier needsWarmUp;
    private final Supplier<Future<?>> warmUpStarter;

    // Guarded by this.
    private @Nullable Future<?> warmUp;
    private boolean hasBeenReady;

    /** @param clusterCheck throws a {@link TidemarkException} unless searches can succeed; it must not block */
    public Readiness(Runnable clusterCheck, BooleanSupplier needsWarmUp, Supplier<Future<?>> warmUpStarter) {
        this.clusterCheck = clusterCheck;
        this.needsWarmUp = needsWarmUp;
        this.warmUpStarter = warmUpStarter;
    }

    /** Throws the reason for which clients should use another broker. */
    public synchronized void checkReady() {
        clusterCheck.run();
        if (warmUp == null && needsWarmUp.getAsBoolean()) {
            warmUp = warmUpStarter.get();
        }
        if (isAwaitingWarmUp()) {
            throw new TidemarkException(ErrorCode.UNAVAILABLE, "This broker is warming up; use another, or wait");
        }
        hasBeenReady = true;
    }

    public boolean isReady() {
        try {
            checkReady();
            return true;
        } catch (TidemarkException notReady) {
            return false;
        }
    }

    /** Call it periodically. */
    public synchronized void startDueWarmUp() {
        if (warmUp == null) {
            var _ = isReady();
        }
    }

    public synchronized boolean isAwaitingWarmUp() {
        return !hasBeenReady && warmUp != null && !warmUp.isDone();
    }
}
