package io.tidemark.benchmarks.speed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StageCountersTest {
    @Test
    void sumsTheBrokersAndCountsEachReaderOnce() {
        StageCounters increase = parseTwoBrokers(30, 5).subtractCounters(parseTwoBrokers(10, 1));

        assertThat(increase.getValues("stage_duration_seconds_count")).isEqualTo(Map.of("vector", 40.0));
        assertThat(increase.getValues("reader_calls_total")).isEqualTo(Map.of("vector", 40.0));
        assertThat(increase.computeRatios("reader_calls_total", "reader_batches_total"))
                .isEqualTo(Map.of("vector", 5.0));
    }

    @Test
    void reportsNothingAfterAFailedFirstScrape() {
        StageCounters increase = parseTwoBrokers(30, 5).subtractCounters(StageCounters.parsePages(List.of()));

        assertThat(increase.valuesByMetricAndStage()).isEmpty();
    }

    private static StageCounters parseTwoBrokers(int callCount, int batchCount) {
        String page = """
                # TYPE tidemark_stage_duration_seconds histogram
                tidemark_stage_duration_seconds_count{stage="vector"} %1$d
                tidemark_reader_calls_total{node="vector-reader-0",stage="vector"} %1$d.0
                tidemark_reader_calls_total{node="vector-reader-1",stage="vector"} %1$d.0
                tidemark_reader_batches_total{node="vector-reader-0",stage="vector"} %2$d.0
                tidemark_reader_batches_total{node="vector-reader-1",stage="vector"} %2$d.0
                """.formatted(callCount, batchCount);
        return StageCounters.parsePages(List.of(page, page));
    }
}
