package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.Epoch;
import io.tidemark.api.proto.EpochHistory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Epoch 10 has the first write, and epoch 11 the second. */
class FeedEpochTest extends BrokerFixture {
    private static final String FIRST_EPOCH = "&epoch_id=000000000000000a";
    private static final String SECOND_EPOCH = "&epoch_id=000000000000000b";

    private long firstTs;
    private long secondTs;

    @BeforeEach
    void writeInTwoEpochs() {
        firstTs = loadDocuments(1, 1);
        secondTs = loadDocuments(1, 2);
        controller.epochHistory = EpochHistory.newBuilder()
                .addEpochs(Epoch.newBuilder().setId(10))
                .addEpochs(Epoch.newBuilder().setId(11).setAfterTs(firstTs))
                .build();
    }

    @Test
    void aPageNamesTheEpochOfItsEndUnlessThatIsInTheFuture() {
        assertThat(readChanges(0, "&limit=1").requireSuccess().get("epoch_id").asString())
                .isEqualTo("000000000000000a");
        assertThat(readChanges(0, "").requireSuccess().get("epoch_id").asString())
                .isEqualTo("000000000000000b");
        assertThat(readChanges(1L << 52, "").requireSuccess().has("epoch_id")).isFalse();
    }

    @Test
    void aPositionContinuesAcrossEpochsAndFromWithinItsPage() {
        assertThat(readChanges(firstTs, FIRST_EPOCH).requireSuccess().get("changes"))
                .hasSize(1);
        assertThat(readChanges(firstTs, SECOND_EPOCH).requireSuccess().get("changes"))
                .hasSize(1);
    }

    @Test
    void aPositionThatTheHistoryLacksIsRefused() {
        assertThat(readChanges(secondTs, FIRST_EPOCH).requireError(410, "snapshot_expired"))
                .contains("epoch_id 000000000000000a");
        readChanges(1L << 52, FIRST_EPOCH).requireError(410, "snapshot_expired");
        readChanges(firstTs, "&epoch_id=ffffffffffffffff").requireError(410, "snapshot_expired");
    }

    @Test
    void aMalformedEpochIdIsRefused() {
        assertThat(readChanges(firstTs, "&epoch_id=10").requireError(400, "invalid_request"))
                .contains("16 hexadecimal digits");
    }

    private Response readChanges(long afterTs, String parameters) {
        return sendRequest("GET", TICKETS + "/changes?after_ts=" + afterTs + parameters, null);
    }
}
