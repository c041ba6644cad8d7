package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Limits;
import io.tidemark.api.proto.WriteRecord;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PatchGuardTest extends BrokerFixture {
    /** Two of these reach the limit of values. */
    private static final List<String> LARGE_ARRAY = Collections.nCopies(Limits.MAX_ARRAY_ELEMENT_COUNT, "");

    @BeforeEach
    void writeLargeDocument() {
        writeDocuments(List.of(Map.of("id", "t-1", "text", "", "attributes", Map.of("a", LARGE_ARRAY))));
    }

    @Test
    void requestWithAnOversizedResultIsRefusedAsAWhole() {
        sendPatch("b", LARGE_ARRAY, 30_000).requireSuccess();

        assertThat(sendPatch("c", 1, 30_000).requireError(400, "invalid_request"))
                .contains("'t-1'", "200000");
        assertThat(log.changes).hasSize(2);
        sendPatch("b", 1, 30_000).requireSuccess();
    }

    @Test
    void patchThatAConcurrentWriteMadeTooLargeIsNotAcknowledged() {
        sendPatch("b", LARGE_ARRAY, 30_000).requireSuccess();
        WriteRecord concurrentRecord = log.changes.removeLast().record();
        log.appendAction = () -> {
            log.appendAction = () -> {};
            log.appendRecord(concurrentRecord, Duration.ZERO).join();
        };

        assertThat(sendPatch("c", 1, 30_000).requireError(504, "commit_unknown"))
                .contains("committed at " + log.changes.getLast().commitTs() + " without", "'t-1'");
    }

    @Test
    void patchIsNotAcknowledgedUntilAReaderHasAppliedIt() {
        sendPatch("a", 1, 30_000).requireSuccess();
        keywordReaders.forEach(
                reader -> reader.maxAppliedTs = controller.getLatestCut().getTs());

        assertThat(sendPatch("b", 1, 2_000).requireError(504, "commit_unknown")).contains("no reader confirmed");
        sendPatch("c", 1, 100).requireError(503, "unavailable");
        assertThat(log.changes).hasSize(3);
    }

    private Response sendPatch(String name, Object value, int timeoutMs) {
        List<?> patches = List.of(
                Map.of("id", "missing", "attributes", Map.of()),
                Map.of("id", "t-1", "attributes", Map.of(name, value)));
        return sendRequest("POST", TICKETS + "/write", Map.of("patches", patches, "timeout_ms", timeoutMs));
    }
}
