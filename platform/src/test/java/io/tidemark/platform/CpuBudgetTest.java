package io.tidemark.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.base.Ticker;
import java.util.List;
import org.junit.jupiter.api.Test;

class CpuBudgetTest {
    private static final int CORE_COUNT = 8;
    private static final long STEP_NANOS = 20_000_000;
    private static final int STEP_COUNT = 5_000;

    private long nowNanos;
    private long busyNanos;
    private final CpuBudget budget = new CpuBudget(() -> new CpuUsage(CORE_COUNT, busyNanos), new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });

    /** Simulates one thread of the budget beside other work, and returns the cores that the thread used. */
    private double measureUsedCores(double otherCoreCount) {
        long startNanos = nowNanos;
        for (int step = 0; step < STEP_COUNT; step++) {
            advanceTime(STEP_NANOS, otherCoreCount + 1);
            advanceTime(budget.reserveCpu(STEP_NANOS), otherCoreCount);
        }
        return (double) STEP_COUNT * STEP_NANOS / (nowNanos - startNanos);
    }

    private void advanceTime(long durationNanos, double busyCoreCount) {
        nowNanos += durationNanos;
        busyNanos += (long) (durationNanos * Math.min(CORE_COUNT, busyCoreCount));
    }

    @Test
    void limitFollowsTheOtherLoad() {
        assertThat(measureUsedCores(2)).isEqualTo(1);
        assertThat(measureUsedCores(5)).isCloseTo(0.9, withinPercentage(5));
        assertThat(measureUsedCores(8)).isCloseTo(0.5, withinPercentage(5));
        assertThat(measureUsedCores(0)).isCloseTo(1, withinPercentage(5));
    }

    @Test
    void usageCountsOnlyTheAllowedCores() {
        CpuUsage usage = CpuUsage.parseUsage(
                List.of("Cpus_allowed:\td", "Cpus_allowed_list:\t0,2-3"),
                List.of(
                        "cpu  9 9 9 9 9 9 9 9 0 0",
                        "cpu0 1 2 3 1000 1000 4 5 1000 0 0",
                        "cpu1 1000 0 0 0 0 0 0 0 0 0",
                        "cpu2 10 0 0 0 0 0 0 0 0 0",
                        "cpu3 20 0 0 0 0 0 0 0 0 0",
                        "ctxt 7"));

        assertThat(usage).isEqualTo(new CpuUsage(3, 450_000_000));
    }
}
