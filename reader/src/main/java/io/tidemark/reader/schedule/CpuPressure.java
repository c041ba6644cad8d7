package io.tidemark.reader.schedule;

import io.tidemark.platform.CpuSample;
import java.time.Duration;
import java.util.List;

/** How scarce the machine's CPU time is, from 0 to 1. Larger batches cost latency, which is worthwhile only then. Not thread-safe. */
public final class CpuPressure {
    private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

    // The pressure rises between these shares of busy cores.
    private static final double LOW_BUSY_SHARE = 0.5;
    private static final double HIGH_BUSY_SHARE = 0.75;

    /** A reader takes time from nobody on a machine of its own, so the pressure is halved unless other processes use this share. */
    private static final double SHARED_MACHINE_SHARE = 0.2;

    private List<CpuSample> samples = List.of();
    private long nextSampleNanos = System.nanoTime();
    private long sampledBusyNanos;

    /** Call it periodically. It reads no file while {@code workers} are idle. */
    public void updateWorkers(WorkerPool workers, long nowNanos) {
        if (nowNanos - nextSampleNanos < 0 || workers.getBusyNanos() == sampledBusyNanos) {
            return;
        }
        nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
        sampledBusyNanos = workers.getBusyNanos();
        List<CpuSample> earlier = samples;
        samples = CpuSample.readSamples();
        double pressure = 0;
        for (int i = 0; i < Math.min(samples.size(), earlier.size()); i++) {
            pressure = Math.max(pressure, computePressure(earlier.get(i), samples.get(i)));
        }
        workers.setCpuPressure(pressure);
    }

    static double computePressure(CpuSample earlier, CpuSample later) {
        double busyShare = 1 - later.computeIdleCpuCount(earlier) / later.cpuCount();
        double otherShare = later.computeOtherProcessCpuCount(earlier) / later.cpuCount();
        return Math.clamp((busyShare - LOW_BUSY_SHARE) / (HIGH_BUSY_SHARE - LOW_BUSY_SHARE), 0, 1)
                * Math.clamp(otherShare / SHARED_MACHINE_SHARE, 0.5, 1);
    }
}
