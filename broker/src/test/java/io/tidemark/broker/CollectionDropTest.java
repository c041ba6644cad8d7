package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests that name a collection while that name passes to another one. */
class CollectionDropTest extends BrokerFixture {
    private long oldId;

    @BeforeEach
    void findCollection() {
        oldId = controller.findCollection("tickets").getId();
    }

    @Test
    void feedRefusesAPositionBeforeTheDrop() {
        long oldTs = loadDocuments(1, 1);
        long createdTs = recreateCollection();
        loadDocuments(1, 2);

        assertThat(readChanges(oldTs).requireError(410, "snapshot_expired")).contains("was dropped");
        assertThat(readChanges(0).requireSuccess().get("changes")).hasSize(1);
        assertThat(readChanges(createdTs).requireSuccess().get("changes")).hasSize(1);
    }

    @Test
    void feedRefusesAPositionThatAForgottenDropMayFollow() {
        long createdTs = controller.findCollection("tickets").getCreatedTs();
        controller.gcHorizonTs = createdTs - 10;

        readChanges(createdTs - 10).requireSuccess();
        readChanges(createdTs - 11).requireError(410, "snapshot_expired");
    }

    @Test
    void searchIsCheckedAgainstTheSettingsOfTheNewCollection() {
        controller.setVectorDimensionCount("tickets", 6);
        sendSearch(Map.of()).requireError(400, "invalid_request");

        controller.freshCutAction = this::recreateCollection;

        sendSearch(Map.of()).requireSuccess();
    }

    @Test
    void dropWithoutAReplyIsRefusedOnlyAfterItsDeadline() {
        Response unknown = dropWithoutReply(() -> {});
        unknown.requireError(504, "commit_unknown");
        assertThat(unknown.raw().body())
                .contains("\"commit_deadline_ts\":"
                        + controller.commands.getLast().getDropCollection().getCommitDeadlineTs());

        dropWithoutReply(() -> controller.advanceTimestamp(5_000_000)).requireError(503, "unavailable");
        assertThat(dropWithoutReply(() -> controller.dropCollection(oldId))
                        .requireSuccess()
                        .get("dropped_ts")
                        .asLong())
                .isEqualTo(controller.getDroppedTs(oldId));
    }

    @Test
    void dropAndReplacementCarryTheClientsDeadlineToTheController() {
        controller.createCollection("next", 1);
        long latestTs = log.getLatestTs();
        assertThat(sendRequest("DELETE", TICKETS + "?commit_deadline_ts=" + latestTs, null)
                        .requireError(410, "commit_deadline_passed"))
                .endsWith("latest timestamp " + latestTs);
        assertThat(controller.commands).isEmpty();
        controller.commandAction = () -> {
            controller.advanceTimestamp(10);
            throw new TidemarkException(ErrorCode.UNAVAILABLE, "After its deadline");
        };

        sendRequest("DELETE", TICKETS + "?commit_deadline_ts=" + (latestTs + 5), null)
                .requireError(410, "commit_deadline_passed");
        sendRequest("POST", TICKETS + "/replace?commit_deadline_ts=" + (latestTs + 15), Map.of("source", "next"))
                .requireError(410, "commit_deadline_passed");

        assertThat(controller.commands.getFirst().getDropCollection().getCommitDeadlineTs())
                .isEqualTo(latestTs + 5);
        assertThat(controller.commands.getLast().getPublishCollection().getCommitDeadlineTs())
                .isEqualTo(latestTs + 15);
    }

    @Test
    void dropWithoutAReplyTakesNoSwitchOfTheNameForItsOwnEffect() {
        long nextId = controller.createCollection("next", 1).getId();

        Response response = dropWithoutReply(() -> {
            controller.commandAction = () -> {};
            controller.publishCollection("next", "tickets");
        });

        assertThat(response.requireSuccess().get("dropped_ts").asLong()).isEqualTo(controller.getDroppedTs(nextId));
        sendRequest("GET", TICKETS, null).requireError(404, "collection_not_found");
    }

    private Response dropWithoutReply(Runnable action) {
        controller.commandAction = () -> {
            action.run();
            throw new TidemarkException(ErrorCode.COMMIT_UNKNOWN, "No reply");
        };
        return sendRequest("DELETE", TICKETS, null);
    }

    private long recreateCollection() {
        controller.dropCollection(oldId);
        return controller.createCollection("tickets", 1).getCreatedTs();
    }

    private Response readChanges(long afterTs) {
        return sendRequest("GET", TICKETS + "/changes?after_ts=" + afterTs, null);
    }
}
