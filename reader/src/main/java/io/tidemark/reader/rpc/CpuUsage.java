package io.tidemark.reader.rpc;

import com.sun.management.OperatingSystemMXBean;
import io.tidemark.platform.CpuSample;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/** The share of its cores that this process has recently used. Not thread-safe. */
final class CpuUsage {
    private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

    /** Coarse, because each change of the progress costs a message to every broker. */
    private static final int PERCENT_STEP = 10;

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    /** Ignores {@code ActiveProcessorCount}: replicas that share a machine gain no cores by sharing a collection's queries. */
    private final double coreCount = CpuSample.readSamples().stream()
            .mapToDouble(CpuSample::cpuCount)
            .min()
            .orElse(Runtime.getRuntime().availableProcessors());

    private long sampleNanos = System.nanoTime();
    private long sampledCpuNanos = system.getProcessCpuTime();
    private int percent;

    int samplePercent(long nowNanos) {
        long elapsedNanos = nowNanos - sampleNanos;
        if (elapsedNanos >= SAMPLE_INTERVAL_NANOS) {
            long cpuNanos = system.getProcessCpuTime();
            percent = PERCENT_STEP
                    * (int) Math.round(100.0 / PERCENT_STEP * (cpuNanos - sampledCpuNanos) / elapsedNanos / coreCount);
            sampleNanos = nowNanos;
            sampledCpuNanos = cpuNanos;
        }
        return percent;
    }
}
