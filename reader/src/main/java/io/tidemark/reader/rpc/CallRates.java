package io.tidemark.reader.rpc;

import io.tidemark.query.batch.BatchScope;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Estimates each partition's calls a second from a sample, for the controller's placement. Thread-safe. */
final class CallRates {
    private static final int SAMPLING_INTERVAL = 16;
    private static final double DECAY_SECONDS = 60;

    // Guarded by this.
    private final Map<Integer, Float> rates = new HashMap<>();
    private long decayNanos;

    CallRates(long nowNanos) {
        decayNanos = nowNanos;
    }

    void recordCall(BatchScope scope) {
        if (ThreadLocalRandom.current().nextInt(SAMPLING_INTERVAL) == 0) {
            synchronized (this) {
                scope.partitions().stream()
                        .forEach(partition ->
                                rates.merge(partition, (float) (SAMPLING_INTERVAL / DECAY_SECONDS), Float::sum));
            }
        }
    }

    /** Returns exponential moving averages. Call it regularly: calls are recorded as if made at the previous call. */
    synchronized Map<Integer, Float> computeRates(long nowNanos) {
        double decay = Math.exp((decayNanos - nowNanos) / (DECAY_SECONDS * TimeUnit.SECONDS.toNanos(1)));
        decayNanos = nowNanos;
        rates.replaceAll((_, rate) -> (float) (rate * decay));
        rates.values().removeIf(rate -> rate < 0.01);
        return Map.copyOf(rates);
    }
}
