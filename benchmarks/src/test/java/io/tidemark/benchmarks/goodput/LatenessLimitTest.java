package io.tidemark.benchmarks.goodput;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.benchmarks.replay.QueryLabels;
import io.tidemark.benchmarks.replay.Timing;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

class LatenessLimitTest {
    private final LatenessLimit limit = new LatenessLimit(0, 10_000);

    @Test
    void countsOnlyLateQueriesOfTheMeasuredPeriod() {
        answerQueries(1000, -1, 500);
        answerQueries(1000, 0, 150);
        answerQueries(300, 0, 151);
        assertThat(limit.isExceeded()).isFalse();
        answerQueries(1, 0, 151);
        assertThat(limit.isExceeded()).isTrue();
    }

    private void answerQueries(int count, long scheduledNanos, long latencyMillis) {
        SearchRequest request = SearchRequest.of("refund");
        for (int i = 0; i < count; i++) {
            limit.onPageAnswered(
                    QueryLabels.of("tickets", request, 1),
                    request,
                    new SearchResponse(1, 1, null, List.of(), false),
                    new Timing(scheduledNanos, scheduledNanos, scheduledNanos + latencyMillis * 1_000_000));
        }
    }
}
