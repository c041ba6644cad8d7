package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.Epoch;
import io.tidemark.api.proto.EpochHistory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Reads with a position of the history that a restore of all disks has abandoned. */
class RestoredHistoryTest extends BrokerFixture {
    @Test
    void refusesTheMinTsOfAnUndoneWrite() {
        long copiedTs = loadDocuments(3, 1);
        long undoneTs = loadDocuments(3, 2);
        long resumedTs = loadDocuments(3, 3);
        addEpoch(Epoch.newBuilder().setId(2).setAfterTs(copiedTs).setResumedTs(resumedTs));

        assertThat(sendSearch(Map.of("min_ts", undoneTs)).requireError(410, "snapshot_expired"))
                .startsWith("min_ts ");
        sendSearch(Map.of("min_ts", undoneTs, "snapshot_ts", resumedTs)).requireError(410, "snapshot_expired");
        sendRequest("POST", TICKETS + "/get", Map.of("ids", List.of("t-1"), "min_ts", undoneTs))
                .requireError(410, "snapshot_expired");
        sendSearch(Map.of("min_ts", copiedTs)).requireSuccess();
        sendSearch(Map.of("min_ts", resumedTs)).requireSuccess();
    }

    /** The abandoned history had skipped to a wrong wall clock, so its timestamps lie in the future. */
    @Test
    void provesThatAFutureMinTsWasNotIssuedOnlyWithAFreshCut() {
        Map<String, Object> search = Map.of("min_ts", loadDocuments(3, 1) + 3_600_000_000L, "timeout_ms", 500);

        AWAIT.until(
                () -> sendSearch(search).requireError(503, "min_ts_not_reached").contains("has not issued it"));

        controller.setReachable(false);
        assertThat(sendSearch(search).requireError(503, "min_ts_not_reached")).doesNotContain("has not issued it");
    }

    @Test
    void expiresACursorWhoseTimestampAnotherHistoryHasRepeated() {
        addEpoch(Epoch.newBuilder().setId(1));
        long commitTs = loadDocuments(50, 1);
        Map<String, Object> search =
                Map.of("limit", 1, "cursor", getCursor(sendSearch(Map.of("limit", 1, "snapshot_ts", commitTs))));
        addEpoch(Epoch.newBuilder().setId(2).setAfterTs(commitTs));
        sendSearch(search).requireSuccess();

        controller.epochHistory = EpochHistory.getDefaultInstance();
        addEpoch(Epoch.newBuilder().setId(1));
        addEpoch(Epoch.newBuilder().setId(3).setAfterTs(commitTs - 1));

        sendSearch(search).requireError(410, "cursor_expired");
    }

    private static String getCursor(Response page) {
        return page.requireSuccess().get("next_cursor").asString();
    }

    private void addEpoch(Epoch.Builder epoch) {
        controller.epochHistory =
                controller.epochHistory.toBuilder().addEpochs(epoch).build();
    }
}
