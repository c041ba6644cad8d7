package io.tidemark.broker.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.broker.api.write.WriteParser;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitDeadlineParsingTest {
    @ParameterizedTest
    @CsvSource({"9, 5, 5", "5, 9, 5", "null, 7, 7"})
    void appliesTheEarlierDeadline(String bodyDeadlineTs, long queryDeadlineTs, long expectedTs) {
        byte[] body = ("{\"commit_deadline_ts\":" + bodyDeadlineTs + "}").getBytes(UTF_8);

        assertThat(WriteParser.parseWrite(body, 1000, OptionalLong.of(queryDeadlineTs))
                        .commitDeadlineTs())
                .hasValue(expectedTs);
    }
}
