package io.tidemark.index.keyword.scan;

import io.tidemark.index.keyword.postings.Gains;
import io.tidemark.index.keyword.postings.Postings;

/**
 * An upper bound of a term's weighted {@linkplain Gains#computeGain gain} that SIMD computes without a table: {@code
 * min(maximum, factor1 * min(f, 1) + factor2 * min(f, 2) + factor4 * min(f, 4) + lastFactor * min(f, lastFrequency))} for
 * frequency f. The gain is concave, so each piece continues the slope of its first unit. The sum before {@code min(maximum,
 * ...)} is below {@code 2 * maximum + 8}.
 */
record GainCurve(int factor1, int factor2, int factor4, int lastFactor, int lastFrequency, int maximum) {
    static GainCurve createCurve(float weight, float norm, int maxFrequency) {
        int maximum = (int) (weight * Gains.computeGain(maxFrequency, norm)) + 1;
        int slope0 = computeSlope(weight, norm, 0);
        int slope1 = computeSlope(weight, norm, 1);
        int slope2 = computeSlope(weight, norm, 2);
        int remainder = Math.max(0, maximum - (slope0 + slope1 + 2 * slope2));
        // A saturated frequency must reach the maximum.
        int slope4 = Math.max(computeSlope(weight, norm, 4), Math.ceilDiv(remainder, Postings.SATURATED_FREQUENCY - 4));
        return new GainCurve(
                slope0 - slope1,
                slope1 - slope2,
                slope2 - slope4,
                slope4,
                4 + Math.ceilDiv(remainder, slope4),
                maximum);
    }

    private static int computeSlope(float weight, float norm, int frequency) {
        return (int) (weight * (Gains.computeGain(frequency + 1, norm) - Gains.computeGain(frequency, norm))) + 1;
    }
}
