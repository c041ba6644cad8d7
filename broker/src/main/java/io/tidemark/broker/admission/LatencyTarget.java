package io.tidemark.broker.admission;

import io.tidemark.query.DecayingMean;
import java.time.Duration;

/**
 * The latency at which a {@link ReadLimit} stops growing. See {@code journal/load-rule.md}. Not thread-safe.
 *
 * <p>The readers report how long a read has waited for other reads, in their queues and in its batches. A lower limit shortens only
 * that wait, so the target is an allowed wait plus a multiple of the rest. Both terms are low only in a severe overload: while so
 * many more reads arrive at all brokers than complete that larger batches could not serve them either.
 */
final class LatencyTarget {
    static final long MIN_NANOS = Duration.ofMillis(45).toNanos();

    private static final double MIN_SECONDS = MIN_NANOS / 1e9;
    private static final double MAX_SECONDS = 0.400;
    private static final double MAX_CONTENDED_SECONDS = 0.250;
    private static final double MIN_WAIT_SECONDS = 0.025;
    private static final double MAX_WAIT_SECONDS = 0.150;

    /** The limit grows by up to this factor with each round of reads. */
    private static final double GROWTH_FACTOR = 3;

    // The severity of an overload rises from 0 to 1 between these ratios of completions to arrivals.
    private static final double NORMAL_SHARE = 0.9;
    private static final double OVERLOAD_SHARE = 0.5;

    private static final double BASE_LIFETIME_NANOS = Duration.ofSeconds(3).toNanos();
    private static final Duration TIME_CONSTANT = Duration.ofMillis(50);

    private final DecayingMean queueSeconds;
    private final DecayingMean batchSeconds;
    private final DecayingMean restSeconds;
    private final DecayingMean demandFactor;

    /** The rest of the reads that ran beside few others. No limit reduces it, even if other programs saturate the CPUs. */
    private final DecayingMean baseSeconds;

    private long baseSampleNanos;
    private double targetSeconds = MIN_SECONDS;

    /**
     * One completed read.
     *
     * @param restSeconds its latency without the two waits and the network
     * @param demandFactor the arrivals for each completion, at all brokers
     * @param relativeDemand this broker's own factor divided by {@code demandFactor}
     * @param cpuSaturation see {@link CpuSaturation}
     */
    record Sample(
            double queueSeconds,
            double batchSeconds,
            double restSeconds,
            double demandFactor,
            double relativeDemand,
            double cpuSaturation) {}

    LatencyTarget(long nowNanos) {
        queueSeconds = new DecayingMean(TIME_CONSTANT, nowNanos);
        batchSeconds = new DecayingMean(TIME_CONSTANT, nowNanos);
        restSeconds = new DecayingMean(TIME_CONSTANT, nowNanos);
        demandFactor = new DecayingMean(TIME_CONSTANT, nowNanos);
        baseSeconds = new DecayingMean(TIME_CONSTANT, nowNanos);
        baseSampleNanos = nowNanos;
    }

    double getSeconds() {
        return targetSeconds;
    }

    double getMeanLatencySeconds() {
        return queueSeconds.getMean() + batchSeconds.getMean() + restSeconds.getMean();
    }

    void addSample(Sample sample, boolean hasLowConcurrency, long nowNanos) {
        queueSeconds.addSample(sample.queueSeconds, nowNanos);
        batchSeconds.addSample(sample.batchSeconds, nowNanos);
        restSeconds.addSample(sample.restSeconds, nowNanos);
        demandFactor.addSample(sample.demandFactor, nowNanos);
        if (hasLowConcurrency) {
            baseSeconds.addSample(sample.restSeconds, nowNanos);
            baseSampleNanos = nowNanos;
        }
        targetSeconds = Math.max(MIN_SECONDS, computeSeconds(sample.cpuSaturation, nowNanos));
    }

    private double computeSeconds(double cpuSaturation, long nowNanos) {
        // A larger batch costs less for each read, but a longer queue gains nothing.
        double normalSeconds = Math.min(MAX_WAIT_SECONDS, MIN_WAIT_SECONDS + GROWTH_FACTOR * batchSeconds.getMean())
                + GROWTH_FACTOR * restSeconds.getMean();
        double waitSeconds = queueSeconds.getMean() + batchSeconds.getMean();
        // On saturated cores, the rest includes the queue of the operating system.
        double uncontendedSeconds = Math.clamp(
                baseSeconds.getMean() * Math.exp((baseSampleNanos - nowNanos) / BASE_LIFETIME_NANOS),
                (1 - cpuSaturation) * restSeconds.getMean(),
                restSeconds.getMean());
        double overloadSeconds =
                MIN_WAIT_SECONDS + interpolate(GROWTH_FACTOR, 1, waitSeconds / MIN_WAIT_SECONDS) * uncontendedSeconds;
        double severity = (NORMAL_SHARE - 1 / Math.max(1, demandFactor.getMean())) / (NORMAL_SHARE - OVERLOAD_SHARE);
        return Math.min(
                interpolate(normalSeconds, Math.max(MIN_SECONDS, overloadSeconds), severity),
                Math.min(MAX_SECONDS, MAX_CONTENDED_SECONDS + uncontendedSeconds));
    }

    private static double interpolate(double start, double end, double fraction) {
        return start + (end - start) * Math.clamp(fraction, 0, 1);
    }
}
