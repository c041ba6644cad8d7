package io.tidemark.reader.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BulkLoadDetectorTest {
    private final BulkLoadDetector detector = new BulkLoadDetector(0);
    private long operationCount;
    private long snapshotCount;
    private long nowNanos;

    @Test
    void slowWritesAndQueriedPartitionsAreNoBulkLoad() {
        assertThat(runTraffic(60, 500, 0)).isFalse();
        assertThat(runTraffic(5, 10_000, 1000)).isFalse();
    }

    @Test
    void queriesEndABulkLoadAtOnce() {
        assertThat(runTraffic(1, 10_000, 10)).isTrue();
        assertThat(runTraffic(1, 0, 100)).isFalse();
    }

    @Test
    void anIdleBulkLoadEndsAfterAFlushWasDue() {
        assertThat(runTraffic(1, 20_000, 0)).isTrue();
        assertThat(runTraffic(15, 0, 0)).isTrue();
        assertThat(runTraffic(10, 0, 0)).isFalse();
    }

    private boolean runTraffic(int seconds, int operationsPerSecond, int snapshotsPerSecond) {
        boolean isBulkLoading = false;
        for (int poll = 0; poll < 10 * seconds; poll++) {
            operationCount += operationsPerSecond / 10;
            snapshotCount += snapshotsPerSecond / 10;
            nowNanos += TimeUnit.MILLISECONDS.toNanos(100);
            isBulkLoading = detector.updateCounts(operationCount, snapshotCount, nowNanos);
        }
        return isBulkLoading;
    }
}
