package io.tidemark.benchmarks.speed;

import java.time.Duration;

/**
 * Finds the goodput within a time limit. Short trials follow the highest rate that meets the latency gates, with a shrinking step,
 * and also warm up the JVMs. Only a full trial, which spans several merges, can establish a goodput.
 */
final class RateSearch {
    /** A failure among these first trials may come from cold JVMs, so it does not shrink the step. */
    private static final int WARM_UP_TRIAL_COUNT = 6;

    private static final int SHORT_TRIAL_COUNT = 14;
    private static final double FIRST_SHORT_TRIAL_STEP = 1.5;
    private static final double MIN_SHORT_TRIAL_STEP = 1.07;
    private static final double WARM_UP_FAILURE_STEP = 1.2;

    /** A full trial spans merges that most short trials miss, so the first one runs below their estimate. */
    private static final double FIRST_FULL_TRIAL_SHARE = 0.92;

    private static final double FIRST_FULL_TRIAL_STEP = 1.1;
    private static final double MAX_FULL_TRIAL_STEP = 1.5;
    private static final double RESOLUTION = 1.03;
    private static final int MAX_FULL_TRIAL_COUNT_WITHOUT_PASS = 5;

    interface Trials {
        boolean runShortTrial(double rate);

        boolean runFullTrial(double rate);

        /** Returns the time until the limit, which is negative afterwards. */
        Duration getRemainingTime();
    }

    /**
     * @param goodput the highest rate that passed a full trial, or 0
     * @param failedRate the lowest rate that failed one, or 0 if the time limit came first
     */
    record Result(double shortTrialRate, double goodput, double failedRate) {}

    private RateSearch() {}

    /** Exceeds the time limit only while no full trial has passed. */
    static Result findGoodput(double startRate, Trials trials) {
        double shortTrialRate = estimateRate(startRate, trials);
        double passedRate = 0;
        double failedRate = 0;
        double rate = Math.ceil(shortTrialRate * FIRST_FULL_TRIAL_SHARE);
        double step = FIRST_FULL_TRIAL_STEP;
        Duration passedTrialDuration = Duration.ZERO;
        for (int trialCount = 1; ; trialCount++) {
            Duration remainingTime = trials.getRemainingTime();
            if (trials.runFullTrial(rate)) {
                passedRate = rate;
                passedTrialDuration = remainingTime.minus(trials.getRemainingTime());
            } else {
                failedRate = rate;
            }
            if (failedRate == 0) {
                rate = Math.ceil(passedRate * step);
            } else {
                rate = Math.floor(passedRate == 0 ? failedRate / step : (passedRate + failedRate) / 2);
            }
            step = Math.min(MAX_FULL_TRIAL_STEP, step * step);
            boolean isLimitReached = passedRate == 0
                    ? trialCount == MAX_FULL_TRIAL_COUNT_WITHOUT_PASS
                    : trials.getRemainingTime().compareTo(passedTrialDuration) < 0;
            boolean isResolved = failedRate > 0 && failedRate <= Math.max(passedRate * RESOLUTION, passedRate + 1);
            if (isLimitReached || isResolved) {
                return new Result(shortTrialRate, passedRate, failedRate);
            }
        }
    }

    private static double estimateRate(double startRate, Trials trials) {
        double rate = startRate;
        double step = FIRST_SHORT_TRIAL_STEP;
        boolean hasPreviousPassed = false;
        for (int trialIndex = 0; trialIndex < SHORT_TRIAL_COUNT; trialIndex++) {
            boolean hasPassed = trials.runShortTrial(rate);
            boolean isWarm = trialIndex >= WARM_UP_TRIAL_COUNT;
            if (isWarm && hasPassed != hasPreviousPassed) {
                step = Math.max(MIN_SHORT_TRIAL_STEP, Math.sqrt(step));
            }
            rate = Math.ceil(hasPassed ? rate * step : rate / (isWarm ? step : WARM_UP_FAILURE_STEP));
            hasPreviousPassed = hasPassed;
        }
        return rate;
    }
}
