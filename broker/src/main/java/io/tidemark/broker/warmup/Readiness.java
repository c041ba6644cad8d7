package io.tidemark.broker.warmup;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the {@link WarmUp} runs. A starting broker runs it and the {@link ReadPathWarmUp} before it is ready.
 * A broker whose cluster gets its data later stays ready, and waits until the index is idle, so that the warm-up
 * takes no CPU from the load. Thread-safe.
 */
public final class Readiness {
    /** Three default flush intervals without a flush or a merge. */
    static final Duration MIN_IDLE_DURATION = Duration.ofSeconds(30);

    /** How long a new broker waits for every partition before it takes clients for the others. */
    static final Duration MAX_PARTITION_WAIT = Duration.ofSeconds(60);

    private final Runnable clusterCheck;
    private final LongSupplier manifestVersionSupplier;
    private final BooleanSupplier needsWarmUp;
    private final Supplier<Future<?>> warmUpStarter;
    private final Supplier<Future<?>> readPathWarmUpStarter;

    // Guarded by this.
    private final Stopwatch idleTime;
    private final Stopwatch uptime;
    private long manifestVersion;
    private @Nullable Future<?> warmUp;
    private @Nullable Future<?> readPathWarmUp;
    private boolean hasBeenReady;
    private boolean hasTakenClients;

    /** @param clusterCheck throws a {@link TidemarkException} unless searches can succeed; it must not block */
    public Readiness(
            Runnable clusterCheck,
            LongSupplier manifestVersionSupplier,
            Ticker ticker,
            BooleanSupplier needsWarmUp,
            Supplier<Future<?>> warmUpStarter,
            Supplier<Future<?>> readPathWarmUpStarter) {
        this.clusterCheck = clusterCheck;
        this.manifestVersionSupplier = manifestVersionSupplier;
        this.needsWarmUp = needsWarmUp;
        this.warmUpStarter = warmUpStarter;
        this.readPathWarmUpStarter = readPathWarmUpStarter;
        uptime = Stopwatch.createStarted(ticker);
        idleTime = Stopwatch.createStarted(ticker);
    }

    /** Throws the reason for which clients should use another broker. */
    public synchronized void checkReady() {
        clusterCheck.run();
        if (warmUp == null && (!hasBeenReady || pollIndexIdleness()) && needsWarmUp.getAsBoolean()) {
            warmUp = warmUpStarter.get();
        }
        if (readPathWarmUp == null) {
            readPathWarmUp = readPathWarmUpStarter.get();
        }
        if (isAwaitingWarmUp()) {
            throw new TidemarkException(ErrorCode.UNAVAILABLE, "This broker is warming up; use another, or wait");
        }
        hasBeenReady = true;
    }

    /**
     * As {@link #checkReady} for a new broker. Later it throws only what {@code connectivityCheck} throws, because an outage of a
     * partition, and a warm-up after it, would remove all brokers from a load balancer at once.
     */
    public synchronized void checkBrokerReady(Runnable connectivityCheck) {
        if (!hasBeenReady
                && !hasTakenClients
                && (isAwaitingWarmUp() || uptime.elapsed().compareTo(MAX_PARTITION_WAIT) < 0)) {
            checkReady();
        }
        connectivityCheck.run();
        hasTakenClients = true;
    }

    private synchronized boolean pollIndexIdleness() {
        long currentVersion = manifestVersionSupplier.getAsLong();
        if (currentVersion != manifestVersion) {
            manifestVersion = currentVersion;
            idleTime.reset().start();
        }
        return idleTime.elapsed().compareTo(MIN_IDLE_DURATION) >= 0;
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
        return !hasBeenReady && (isRunning(warmUp) || isRunning(readPathWarmUp));
    }

    private static boolean isRunning(@Nullable Future<?> task) {
        return task != null && !task.isDone();
    }
}
