package io.tidemark.benchmarks.workload;

import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Draws ranks in [0, size) with probability proportional to 1 / (rank + offset). Thread-safe. */
final class ZipfSampler {
    private static final int INTERVAL_COUNT = 512;

    private final int size;
    private final double offset;
    private final double logStep;
    private final double[] powers;

    ZipfSampler(int size, double offset) {
        this.size = size;
        this.offset = offset;
        logStep = StrictMath.log(1 + size / offset) / INTERVAL_COUNT;
        powers = IntStream.range(0, INTERVAL_COUNT)
                .mapToDouble(interval -> offset * StrictMath.pow(1 + size / offset, (double) interval / INTERVAL_COUNT))
                .toArray();
    }

    /** For a distribution that is used too rarely to have a table. */
    static int sampleRank(SplittableRandom random, int size, double offset) {
        return Math.min(size - 1, (int) (offset * StrictMath.pow(1 + size / offset, random.nextDouble()) - offset));
    }

    int sampleRank(SplittableRandom random) {
        return computeRank(random.nextDouble());
    }

    /** Replaces {@code StrictMath.pow} with a table and a Taylor series, whose relative error is about 1e-15. */
    int computeRank(double quantile) {
        double position = quantile * INTERVAL_COUNT;
        int interval = (int) position;
        double x = (position - interval) * logStep;
        double square = x * x;
        double exponential =
                1 + x + square * (0.5 + x * (1.0 / 6) + square * (1.0 / 24 + x * (1.0 / 120) + square * (1.0 / 720)));
        return Math.min(size - 1, (int) (powers[interval] * exponential - offset));
    }
}
