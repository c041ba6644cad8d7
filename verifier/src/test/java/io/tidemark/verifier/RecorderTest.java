package io.tidemark.verifier;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ApiError;
import io.tidemark.verifier.history.Exchange;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecorderTest {
    @ParameterizedTest
    @ValueSource(strings = {"snapshot_expired", "cursor_expired"})
    void retriesAnOutageButNotAnExpiry(String code) {
        Iterator<Exchange<String, String>> exchanges = List.of(
                        createFailure("unavailable", true), createFailure(code, false))
                .iterator();

        assertThatThrownBy(() -> Recorder.retryUntilSuccess(exchanges::next))
                .hasMessageContainingAll(code, "log_retention");
    }

    private static Exchange<String, String> createFailure(String code, boolean isRetryable) {
        return new Exchange<>("request", 0, 0, null, new ApiError(code, "", isRetryable, null));
    }
}
