package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.WriteRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The catch-up of a reindex, when the log refuses or delays the records of the copy. */
class ReindexStepTest extends BrokerFixture {
    private static final String COPY_NAME = "tickets~0123456789abcdef";

    private final AtomicInteger appendCount = new AtomicInteger();
    private Collection original;
    private Collection copy;

    @BeforeEach
    void createCopy() {
        original = controller.findCollection("tickets");
        copy = controller.createCollection(COPY_NAME, 1);
    }

    @Test
    void stepsThatEachCommitOneRecordCopyALargeRequestAndLaterChanges() {
        writeDocuments(IntStream.range(0, 9)
                .mapToObj(index ->
                        Map.of("id", "t-" + index, "text", "old", "attributes", Map.of("padding", "x".repeat(400_000))))
                .toList());

        JsonNode step = sendLimitedStep(copy.getCreatedTs(), 0);
        assertThat(step.get("published_ts").asLong()).isZero();
        log.appendAction = () -> {};
        sendRequest(
                        "POST",
                        TICKETS + "/write",
                        Map.of(
                                "upserts",
                                List.of(Map.of("id", "t-0", "text", "new")),
                                "deletes",
                                List.of("t-1", "t-5")))
                .requireSuccess();
        Map<String, String> expected = getTextsById(original);
        for (int count = 0; count < 5 && step.get("published_ts").asLong() == 0; count++) {
            step = sendLimitedStep(
                    step.get("through_ts").asLong(), step.get("operation_count").asInt());
        }

        assertThat(step.get("published_ts").asLong()).isPositive();
        assertThat(getTextsById(copy)).isEqualTo(expected).hasSize(7);
    }

    @Test
    void feedOfTheCopyShowsItsRows() {
        writeDocuments(List.of(Map.of("id", "a", "text", "", "attributes", Map.of("status", "open"))));
        controller.commandAction = () -> {
            if (controller.commands.getLast().hasHoldWrites()) {
                throw new TidemarkException(ErrorCode.UNAVAILABLE, "No leader");
            }
        };
        sendStep(Map.of("copy", COPY_NAME, "after_ts", copy.getCreatedTs())).requireError(503, "unavailable");

        String path = "/v1/collections/" + COPY_NAME + "/changes?after_ts="
                + controller.findCollection(COPY_NAME).getPublishedTs();

        assertThat(sendRequest("GET", path, null).requireSuccess().findValuesAsString("status"))
                .containsExactly("open");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unconfirmedPublicationIsNotRefused(boolean isControllerLost) {
        controller.commandAction = () -> {
            if (controller.commands.getLast().hasPublishCollection()) {
                if (isControllerLost) {
                    controller.freshCutAction = () -> {
                        throw new TidemarkException(ErrorCode.UNAVAILABLE, "No leader");
                    };
                }
                throw new TidemarkException(ErrorCode.COMMIT_UNKNOWN, "No reply");
            }
        };

        Response response = sendStep(Map.of("copy", COPY_NAME, "after_ts", copy.getCreatedTs()));

        response.requireError(504, "commit_unknown");
        assertThat(response.raw().body())
                .contains("\"commit_deadline_ts\":"
                        + controller.commands.getLast().getCommitDeadlineTs());
    }

    @Test
    void fencedStepEnds() {
        loadDocuments(1, 1);
        log.appendAction = () -> {
            if (appendCount.incrementAndGet() == 1) {
                controller.publishCollection(COPY_NAME, COPY_NAME);
            }
        };

        sendStep(Map.of("copy", COPY_NAME, "after_ts", copy.getCreatedTs())).requireError(503, "unavailable");

        assertThat(appendCount).hasValue(1);
    }

    @Test
    void triesTheSwitchIfOneRecordIsSlow() {
        loadDocuments(1, 1);
        WriteRecord write = log.changes.getLast().record();
        log.appendAction = () -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(800));
            if (appendCount.incrementAndGet() <= 2) {
                log.commitRecord(write);
            }
        };

        JsonNode step = sendStep(Map.of("copy", COPY_NAME, "after_ts", copy.getCreatedTs()))
                .requireSuccess();

        assertThat(step.get("held_writes").asBoolean()).isTrue();
        assertThat(step.get("round_ms").asLong()).isGreaterThanOrEqualTo(800);
    }

    private JsonNode sendLimitedStep(long afterTs, int operationCount) {
        appendCount.set(0);
        log.appendAction = () -> {
            if (appendCount.incrementAndGet() > 1) {
                throw new TidemarkException(ErrorCode.OVERLOADED, "No credits");
            }
        };
        return sendStep(
                        operationCount == 0
                                ? Map.of("copy", COPY_NAME, "after_ts", afterTs)
                                : Map.of("copy", COPY_NAME, "after_ts", afterTs, "operation_count", operationCount))
                .requireSuccess();
    }

    private Response sendStep(Map<String, Object> request) {
        return sendRequest("POST", "/v1/admin/reindex", request);
    }

    private Map<String, String> getTextsById(Collection collection) {
        return log.listLiveDocuments(collection.getId(), log.getLatestTs(), ALL_PARTITIONS).stream()
                .collect(Collectors.toMap(
                        document -> document.operation().getId().toStringUtf8(),
                        document -> document.operation().getText().toStringUtf8()));
    }
}
