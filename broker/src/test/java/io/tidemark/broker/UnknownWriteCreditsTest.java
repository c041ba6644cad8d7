package io.tidemark.broker;

import io.tidemark.api.CommitUnknownException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UnknownWriteCreditsTest extends BrokerFixture {
    @Test
    void writesHoldCreditsUntilTheReadersApplyTheirCommitDeadline() {
        long commitDeadlineTs = log.getLatestTs() + 1;
        log.appendAction = () -> {
            throw new CommitUnknownException("The log did not confirm the write", commitDeadlineTs);
        };
        AWAIT.until(() -> sendWrite(400).status() == 429);

        log.appendAction = () -> {};
        writeDocuments(List.of(Map.of("id", "t-2", "text", "advances the timestamp")));

        sendWrite(30_000).requireSuccess();
    }

    private Response sendWrite(int timeoutMs) {
        return sendRequest(
                "POST",
                TICKETS + "/write",
                Map.of("upserts", List.of(Map.of("id", "t-1", "text", " ".repeat(300_000))), "timeout_ms", timeoutMs));
    }
}
