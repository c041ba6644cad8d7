package io.tidemark.broker.admission;

/**
 * Compares the arrival rate of reads with the capacity, which is the completion rate of a saturated cluster. No capacity falls during
 * an overload, so the lower limit of that state cannot sustain itself. See {@code journal/load-rule.md}. Not thread-safe.
 */
final class LoadMeter {
    enum Load {
        NORMAL,
        /** More reads arrived than a saturated cluster completed, in consecutive windows. It ends with a window without an excess. */
        MILD_OVERLOAD,
        /** The cluster was saturated, and the excess is so large that the current rates show it. It lasts while they show one. */
        SEVERE_OVERLOAD
    }

    private static final double SATURATED_LATENCY_SECONDS = 0.120;
    private static final int LATENCY_SAMPLE_COUNT = 16;
    private static final double COMPLETION_TIME_CONSTANT_SECONDS = 0.25;
    private static final double ARRIVAL_TIME_CONSTANT_SECONDS = 0.1;
    private static final double CAPACITY_TIME_CONSTANT_SECONDS = 30;

    /** Exceeds the noise of {@link #arrivalRate}. */
    private static final double SEVERE_OVERLOAD_FACTOR = 1.15;

    /** A gap in the arrivals, such as a pause of this process, ends a severe overload. With this excess it resumes without saturation. */
    private static final double RESUMED_OVERLOAD_FACTOR = 1.5;

    /** A mild overload lasts until the arrivals of a window fall below this share of the capacity, so that noise does not end it. */
    private static final double MILD_EXIT_FACTOR = 0.97;

    /** The same for {@link #arrivalRate}, which has more noise. */
    private static final double IMMEDIATE_MILD_EXIT_FACTOR = 0.8;

    private static final double MILD_LIFETIME_SECONDS = 60;
    private static final double MIN_SEVERE_LIFETIME_SECONDS = 7;
    private static final double MAX_SEVERE_LIFETIME_SECONDS = 90;

    /** A capacity that was measured sooner after the first read may be that of cold code or caches, and so expires sooner. */
    private static final double WARM_UP_SECONDS = 60;

    /** If the lower limit leaves the mean latency above this, the number of reads was not its cause. */
    private static final double MAX_RELIEVED_LATENCY_SECONDS = 0.080;

    private static final double WINDOW_SECONDS = 1;

    /** A pause and the burst after it can cause an excess in two. */
    private static final int MIN_OVERLOADED_WINDOW_COUNT = 3;

    private final long startNanos;
    private long updateNanos;
    private double arrivalRate;
    private double completionRate;
    private double meanLatencySeconds;

    /** The highest recent {@link #completionRate}, which overestimates the capacity. */
    private double peakRate;

    /** Averages {@link #completionRate}, which jumps with each batch. */
    private double smoothedCompletionRate;

    /** The highest recent {@link #smoothedCompletionRate}. */
    private double peakCapacity;

    /** The mean completion rate of the windows that showed a mild overload, or that of a later window if it is higher. */
    private double windowCapacity;

    private double windowSeconds;
    private int windowArrivalCount;
    private int windowCompletionCount;
    private double windowLatencySeconds;
    private int overloadedWindowCount;

    /** The time since a severe overload was detected, or negative. */
    private double severeSeconds = -1;

    private double secondsSinceSevere = Double.POSITIVE_INFINITY;

    /** The severe overloads that have expired since arrivals were last below the capacity. */
    private int expiryCount;

    /** Whether this window must show the capacity before a severe overload can start. */
    private boolean isMeasuring;

    LoadMeter(long nowNanos) {
        startNanos = nowNanos;
        updateNanos = nowNanos;
    }

    Load getLoad() {
        if (severeSeconds >= 0) {
            return Load.SEVERE_OVERLOAD;
        }
        return overloadedWindowCount >= MIN_OVERLOADED_WINDOW_COUNT
                        && arrivalRate > IMMEDIATE_MILD_EXIT_FACTOR * windowCapacity
                ? Load.MILD_OVERLOAD
                : Load.NORMAL;
    }

    double getArrivalRate() {
        return arrivalRate;
    }

    double getCompletionRate() {
        return completionRate;
    }

    double getCapacity() {
        return getLoad() == Load.MILD_OVERLOAD ? windowCapacity : peakCapacity;
    }

    double getPeakRate() {
        return peakRate;
    }

    boolean isSaturated() {
        return meanLatencySeconds >= SATURATED_LATENCY_SECONDS;
    }

    /** Returns the duration of the current overload, or 0. */
    double getOverloadSeconds() {
        return switch (getLoad()) {
            case NORMAL -> 0;
            case MILD_OVERLOAD -> overloadedWindowCount * WINDOW_SECONDS;
            case SEVERE_OVERLOAD -> severeSeconds;
        };
    }

    void recordArrival(long nowNanos) {
        advanceTime(nowNanos);
        arrivalRate += 1 / ARRIVAL_TIME_CONSTANT_SECONDS;
        windowArrivalCount++;
    }

    void recordCompletion(double latencySeconds, long nowNanos) {
        advanceTime(nowNanos);
        completionRate += 1 / COMPLETION_TIME_CONSTANT_SECONDS;
        peakRate = Math.max(peakRate, completionRate);
        meanLatencySeconds += (latencySeconds - meanLatencySeconds) / LATENCY_SAMPLE_COUNT;
        windowCompletionCount++;
        windowLatencySeconds += latencySeconds;
        boolean isResumed = secondsSinceSevere < WINDOW_SECONDS && arrivalRate > RESUMED_OVERLOAD_FACTOR * peakRate;
        boolean isProved = !isMeasuring && isSaturated() && arrivalRate > SEVERE_OVERLOAD_FACTOR * peakRate;
        if (severeSeconds < 0 && (isResumed || isProved)) {
            severeSeconds = 0;
        }
    }

    private void advanceTime(long nowNanos) {
        double elapsedSeconds = (nowNanos - updateNanos) / 1e9;
        updateNanos = nowNanos;
        arrivalRate *= Math.exp(-elapsedSeconds / ARRIVAL_TIME_CONSTANT_SECONDS);
        double exponent = elapsedSeconds / COMPLETION_TIME_CONSTANT_SECONDS;
        double decay = Math.exp(-exponent);
        smoothedCompletionRate = (smoothedCompletionRate + exponent * completionRate) * decay;
        completionRate *= decay;
        peakCapacity = Math.max(peakCapacity, smoothedCompletionRate);
        secondsSinceSevere = severeSeconds < 0 ? secondsSinceSevere + elapsedSeconds : elapsedSeconds;
        severeSeconds = severeSeconds >= 0 && arrivalRate > peakRate ? severeSeconds + elapsedSeconds : -1;
        windowSeconds += elapsedSeconds;
        if (windowSeconds >= WINDOW_SECONDS) {
            finishWindow();
        }
        if (getLoad() == Load.NORMAL) {
            peakRate /= 1 + elapsedSeconds / CAPACITY_TIME_CONSTANT_SECONDS;
            peakCapacity /= 1 + elapsedSeconds / CAPACITY_TIME_CONSTANT_SECONDS;
        }
    }

    private void finishWindow() {
        double windowArrivalRate = windowArrivalCount / windowSeconds;
        countOverloadedWindows(windowArrivalRate);
        isMeasuring = false;
        if (windowArrivalRate <= peakCapacity) {
            expiryCount = 0;
        } else if (severeSeconds >= computeSevereLifetimeSeconds(windowArrivalRate)) {
            severeSeconds = -1;
            secondsSinceSevere = Double.POSITIVE_INFINITY;
            isMeasuring = !isRelieved();
            expiryCount += isRelieved() ? 1 : 0;
            overloadedWindowCount = isRelieved() ? MIN_OVERLOADED_WINDOW_COUNT - 1 : 0;
        }
        windowSeconds = 0;
        windowArrivalCount = 0;
        windowCompletionCount = 0;
        windowLatencySeconds = 0;
    }

    private void countOverloadedWindows(double windowArrivalRate) {
        boolean wasSaturated = windowLatencySeconds > SATURATED_LATENCY_SECONDS * windowCompletionCount;
        boolean wasSevere = secondsSinceSevere < windowSeconds;
        double rate = wasSevere ? peakCapacity : windowCompletionCount / windowSeconds;
        boolean hasExcess;
        if (overloadedWindowCount < MIN_OVERLOADED_WINDOW_COUNT) {
            windowCapacity += (rate - windowCapacity) / (overloadedWindowCount + 1);
            hasExcess = (wasSaturated || wasSevere) && windowArrivalRate > windowCapacity;
        } else {
            windowCapacity = Math.max(windowCapacity, rate);
            // If the lower limit leaves the answers late, it only costs capacity.
            hasExcess = !wasSaturated && windowArrivalRate > MILD_EXIT_FACTOR * windowCapacity;
        }
        overloadedWindowCount = hasExcess ? overloadedWindowCount + 1 : 0;
        if (severeSeconds < 0 && overloadedWindowCount * WINDOW_SECONDS > MILD_LIFETIME_SECONDS) {
            overloadedWindowCount = MIN_OVERLOADED_WINDOW_COUNT - 1;
        }
    }

    /** A new measurement makes answers late. It is the less likely to end the overload, the larger and the more often confirmed the excess is. */
    private double computeSevereLifetimeSeconds(double windowArrivalRate) {
        if (!isRelieved()) {
            return WINDOW_SECONDS;
        }
        double warmShare = Math.min(1, ((updateNanos - startNanos) / 1e9 - severeSeconds) / WARM_UP_SECONDS);
        return Math.clamp(
                Math.scalb(
                        MIN_SEVERE_LIFETIME_SECONDS * Math.pow(windowArrivalRate / Math.max(1, peakCapacity), 4),
                        expiryCount),
                MIN_SEVERE_LIFETIME_SECONDS,
                Math.max(MIN_SEVERE_LIFETIME_SECONDS, MAX_SEVERE_LIFETIME_SECONDS * warmShare * warmShare));
    }

    private boolean isRelieved() {
        return windowLatencySeconds <= MAX_RELIEVED_LATENCY_SECONDS * windowCompletionCount;
    }
}
