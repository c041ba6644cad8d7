package io.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeapTrimmerTest {
    private static final long GIBIBYTE = 1L << 30;

    private final HeapTrimmer trimmer = new HeapTrimmer();

    @Test
    void leavesASmallOrBusyHeapAlone() {
        assertThat(trimmer.shouldCollect(HeapTrimmer.MAX_UNTRIMMED_BYTES, 0)).isFalse();
        assertThat(trimmer.shouldCollect(GIBIBYTE, HeapTrimmer.INTERVAL.toMillis() / 20))
                .isFalse();
    }

    @Test
    void collectsInEveryIntervalWhileTheHeapShrinks() {
        for (long committedBytes = 8 * GIBIBYTE; committedBytes >= GIBIBYTE; committedBytes /= 2) {
            assertThat(trimmer.shouldCollect(committedBytes, 0)).isTrue();
        }
    }

    @Test
    void backsOffFromAHeapThatKeepsItsSize() {
        assertThat(IntStream.range(0, 100).filter(_ -> trimmer.shouldCollect(GIBIBYTE, 0)))
                .containsExactly(0, 1, 3, 7, 15, 31, 63, 95);
    }
}
