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
    @CsvSource({"8, 1, 8, 8", "8, 1, 1, 1", "8, 0.5, 8, 4", "8, 0, 8, 1", "1, 0, 1, 0.125"})
    void tasksGetTheSpareShareOfTheCoresAndAtLeastAnEighth(
            int coreCount, double spareShare, int taskCount, double expectedCoreCount) {
        BackgroundBudget budget = createBudget(coreCount, spareShare);
        PriorityQueue<Long> stepEndNanos = new PriorityQueue<>(Collections.nCopies(taskCount, STEP_NANOS));
        int stepCount = 10_000;

        for (int step = 0; step < stepCount; step++) {
            nowNanos = stepEndNanos.remove();
            stepEndNanos.add(nowNanos + budget.chargeTime(STEP_NANOS, 0) + STEP_NANOS);
        }

        assertThat((double) stepCount * STEP_NANOS / nowNanos).isCloseTo(expectedCoreCount, withinPercentage(3));
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "0.5, 1", "0, 7"})
    void diskIsIdleOutsideTheSpareShare(double spareShare, int expectedPauseStepCount) {
        assertThat(createBudget(8, spareShare).chargeTime(0, STEP_NANOS))
                .isEqualTo(expectedPauseStepCount * STEP_NANOS);
    }

    @Test
    void pauseIsBoundedAfterALongStep() {
        assertThat(createBudget(1, 0).chargeTime(TimeUnit.MINUTES.toNanos(1), 0))
                .isEqualTo(BackgroundBudget.MAX_DEBT_NANOS);
    }

    private BackgroundBudget createBudget(int coreCount, double spareShare) {
        return new BackgroundBudget(coreCount, () -> spareShare, new Ticker() {
            @Override
            public long read() {
                return nowNanos;
            }
        });
    }
}
