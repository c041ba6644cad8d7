package io.tidemark.broker;

import io.tidemark.api.CommitUnknownException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UnknownWriteCreditsTest extends BrokerFixture {
    @Test
    void writesHoldCreditsUntilTheReadersApplyTheirCommitDeadline() {
        long commitDeadlineTs = log.getLatestTs() + 1;
        log.appendAction = () -> {
            throw new CommitUnknownException("The log did not confirm the write", commitDeadlineTs);
        };
        exhaustCredits();

        log.appendAction = () -> {};
        writeDocuments(List.of(Map.of("id", "t-2", "text", "advances the timestamp")));

        sendWrite(30_000).requireSuccess();
    }

    @Test
    void writesThatSettleReturnTheirCreditsBeforeTheirCommitDeadline() {
        CompletableFuture<Long> settledTs = new CompletableFuture<>();
        log.appendAction = () -> {
            throw new CommitUnknownException(
                    "The log did not confirm the write", log.getLatestTs() + 60_000_000, settledTs);
        };
        exhaustCredits();

        log.appendAction = () -> {};
        settledTs.complete(log.getLatestTs());

        // It waits 1 s for credits. Readers that apply nothing for 2 s would return them anyway.
        sendWrite(2_000).requireSuccess();
    }

    /** A flow has credits for two requests of any size. A cold broker can also refuse a short request for other reasons. */
    private void exhaustCredits() {
        sendWrite(30_000).requireError(504, "commit_unknown");
        sendWrite(30_000).requireError(504, "commit_unknown");
        sendWrite(400).requireError(429, "overloaded");
    }

    private Response sendWrite(int timeoutMs) {
        return sendRequest(
                "POST",
                TICKETS + "/write",
                Map.of("upserts", List.of(Map.of("id", "t-1", "text", " ".repeat(300_000))), "timeout_ms", timeoutMs));
    }
}
