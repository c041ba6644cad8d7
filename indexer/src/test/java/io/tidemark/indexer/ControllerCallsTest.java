package io.tidemark.indexer;

import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.integrity.ControllerCalls;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ControllerCallsTest {
    @ParameterizedTest
    @EnumSource(names = {"UNAVAILABLE", "COMMIT_UNKNOWN", "INVALID_REQUEST"})
    void aFailedCallThrowsWhatItsCallersRetry(ErrorCode code) {
        var call = CompletableFuture.failedFuture(new TidemarkException(code, "No controller leader answered"));

        assertThatIOException()
                .isThrownBy(() -> ControllerCalls.awaitResult(call))
                .withMessageContaining("No controller leader answered");
    }
}
