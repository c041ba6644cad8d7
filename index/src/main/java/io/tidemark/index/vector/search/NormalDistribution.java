package io.tidemark.index.vector.search;

/** The upper tail of the standard normal distribution, identical on all hardware. */
final class NormalDistribution {
    private NormalDistribution() {}

    /** Returns the value that is exceeded with {@code probability}, within 0.003, or about 0 for a probability above one half. */
    static double computeQuantile(double probability) {
        // Hastings' rational approximation.
        double root = Math.sqrt(-2 * StrictMath.log(Math.min(0.5, probability)));
        return root - (2.30753 + 0.27061 * root) / (1 + root * (0.99229 + 0.04481 * root));
    }

    /** Returns the probability of exceeding {@code max(0, value)}, within 7%. */
    static double estimateProbability(double value) {
        double positive = Math.max(0, value);
        return StrictMath.exp(-positive * positive / 2)
                * Math.sqrt(2 / Math.PI)
                / (positive + Math.sqrt(positive * positive + 8 / Math.PI));
    }
}
