package io.tidemark.broker.admission;

import io.tidemark.platform.CpuSample;
import java.util.List;

/** How little idle CPU time this machine or its CPU quota has, from 0 to 1. It is 0 without Linux's {@code /proc}. Not thread-safe. */
final class CpuSaturation {
    // The saturation rises between these shares of busy cores.
    private static final double LOW_BUSY_SHARE = 0.5;
    private static final double HIGH_BUSY_SHARE = 0.85;

    private List<CpuSample> samples = List.of();

    /** Returns the saturation since the previous call, or 0 at the first. */
    double measureSaturation(List<CpuSample> newSamples) {
        double busyShare = 0;
        for (int i = 0; i < Math.min(samples.size(), newSamples.size()); i++) {
            CpuSample sample = newSamples.get(i);
            busyShare = Math.max(busyShare, 1 - sample.computeIdleCpuCount(samples.get(i)) / sample.cpuCount());
        }
        samples = newSamples;
        return Math.clamp((busyShare - LOW_BUSY_SHARE) / (HIGH_BUSY_SHARE - LOW_BUSY_SHARE), 0, 1);
    }
}
