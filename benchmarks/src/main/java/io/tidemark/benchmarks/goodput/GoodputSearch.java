package io.tidemark.benchmarks.goodput;

import java.util.function.DoublePredicate;

/** Finds the highest passing rate: scales the rate until one passes and one fails, then bisects. */
public final class GoodputSearch {
    private static final double STEP_FACTOR = 1.5;
    private static final double RESOLUTION = 1.05;
    private static final int MAX_TRIAL_COUNT = 12;

    private GoodputSearch() {}

    /** Returns the highest rate for which {@code trial} returned true, or 0. */
    public static double findGoodput(double startRate, DoublePredicate trial) {
        return findGoodput(startRate, STEP_FACTOR, RESOLUTION, trial);
    }

    /** Stops when a passed and a failed rate differ by at most the factor {@code resolution}. */
    public static double findGoodput(double startRate, double stepFactor, double resolution, DoublePredicate trial) {
        double passedRate = 0;
        double failedRate = Double.POSITIVE_INFINITY;
        double rate = startRate;
        for (int trialCount = 0;
                trialCount < MAX_TRIAL_COUNT
                        && rate > passedRate
                        && rate < failedRate
                        && failedRate > Math.rint(passedRate * resolution) + 1;
                trialCount++) {
            if (trial.test(rate)) {
                passedRate = rate;
            } else {
                failedRate = rate;
            }
            rate = Math.rint(
                    Double.isInfinite(failedRate)
                            ? passedRate * stepFactor
                            : passedRate == 0 ? failedRate / stepFactor : (passedRate + failedRate) / 2);
        }
        return passedRate;
    }
}
