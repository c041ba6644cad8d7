package io.tidemark.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.base.Ticker;
import java.util.Collections;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackgroundBudgetTest {
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private long nowNanos;

    @ParameterizedTest
    @CsvSource({"8, 0, 8, 8", "8, 0, 1, 1", "8, 3, 8, 5", "8, 100, 8, 2", "1, 100, 1, 0.25"})
    void tasksGetTheUnreservedCoresAndAtLeastAQuarter(
            int coreCount, double reservedCount, int taskCount, double expectedCoreCount) {
        BackgroundBudget budget = createBudget(coreCount, reservedCount);
        PriorityQueue<Long> stepEndNanos = new PriorityQueue<>(Collections.nCopies(taskCount, STEP_NANOS));
        int stepCount = 10_000;

        for (int step = 0; step < stepCount; step++) {
            nowNanos = stepEndNanos.remove();
            stepEndNanos.add(nowNanos + budget.chargeCpu(STEP_NANOS) + STEP_NANOS);
        }

        assertThat((double) stepCount * STEP_NANOS / nowNanos).isCloseTo(expectedCoreCount, withinPercentage(3));
    }

    @Test
    void pauseIsBoundedAfterALongStep() {
        assertThat(createBudget(1, 1).chargeCpu(TimeUnit.MINUTES.toNanos(1)))
                .isEqualTo(BackgroundBudget.MAX_DEBT_NANOS);
    }

    private BackgroundBudget createBudget(int coreCount, double reservedCount) {
        return new BackgroundBudget(coreCount, () -> reservedCount, new Ticker() {
            @Override
            public long read() {
                return nowNanos;
            }
        });
    }
}
