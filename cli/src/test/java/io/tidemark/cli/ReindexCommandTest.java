package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

class ReindexCommandTest {
    @ParameterizedTest
    @CsvSource({"42735000, PT11H52M15S", "35000, PT1H"})
    void theDefaultTimeoutIsTheErasureIntervalAndAtLeastAnHour(long intervalMs, Duration expectedTimeout) {
        JsonNode status = JsonNodeFactory.instance.objectNode().put("erasure_interval_ms", intervalMs);

        assertThat(ReindexCommand.computeDefaultTimeout(status)).isEqualTo(expectedTimeout);
    }
}
