package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentDamage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostSegmentWriteTest extends BrokerFixture {
    private static final String DELETE_REQUEST = "{\"deletes\": [\"a\"]}";

    @ParameterizedTest
    @CsvSource({"LOST, 0, true", "LOSS_ACCEPTED, 0, true", "REPAIRING, 0, false", "LOST, 1, false"})
    void onlyALostOrdinarySegmentClosesItsCollections(SegmentDamage.State state, long expiresTs, boolean isClosed) {
        loadDocuments(20, 1);
        controller.createCollection("articles", 1);
        PartitionManifest.Builder manifest = controller.getManifest(0).toBuilder();
        manifest.addSegmentsBuilder()
                .setName("a1-p0-0")
                .setExpiresTs(expiresTs)
                .addCollectionIds(controller.findCollection("tickets").getId());
        manifest.addDamageBuilder().setSegmentName("a1-p0-0").setState(state);
        controller.setManifest(manifest);
        int recordCount = log.changes.size();

        if (isClosed) {
            assertThat(sendRequest("POST", TICKETS + "/write", DELETE_REQUEST).requireError(503, "unavailable"))
                    .contains("a1-p0-0", "tidemark recover");
            assertThat(log.changes).hasSize(recordCount);
            sendRequest("POST", "/v1/collections/articles/write", DELETE_REQUEST)
                    .requireSuccess();
            sendRequest("GET", TICKETS + "/changes?after_ts=0", null).requireSuccess();
            controller.setManifest(manifest.clearDamage());
        }
        sendRequest("POST", TICKETS + "/write", DELETE_REQUEST).requireSuccess();
    }

    @Test
    void aPartialRepairOpensAllButTheExcludedCollections() {
        loadDocuments(20, 1);
        long excludedId = controller.findCollection("tickets").getId();
        long repairedId = controller.createCollection("articles", 1).getId();
        PartitionManifest.Builder manifest = controller.getManifest(0).toBuilder();
        manifest.addSegmentsBuilder()
                .setName("a1-p0-0")
                .addCollectionIds(excludedId)
                .addCollectionIds(repairedId);
        manifest.addDamageBuilder().setSegmentName("a1-p0-0").setState(SegmentDamage.State.LOST);
        manifest.getPartialRepairBuilder()
                .addReplacedSegments("a1-p0-0")
                .addExcludedCollectionIds(excludedId)
                .addSubstitutesBuilder()
                .setName("a1-p0-1")
                .addCollectionIds(repairedId);
        controller.setManifest(manifest);

        sendRequest("POST", "/v1/collections/articles/write", DELETE_REQUEST).requireSuccess();
        assertThat(sendRequest("POST", TICKETS + "/write", DELETE_REQUEST).requireError(503, "unavailable"))
                .contains("a1-p0-0");

        manifest.getPartialRepairBuilder()
                .addLostHistoryBuilder()
                .setBeforeTs(1)
                .addCollectionIds(excludedId);
        controller.setManifest(manifest);
        sendRequest("POST", TICKETS + "/write", DELETE_REQUEST).requireSuccess();

        manifest.addDamageBuilder().setSegmentName("a1-p0-1").setState(SegmentDamage.State.LOST);
        controller.setManifest(manifest);
        assertThat(sendRequest("POST", "/v1/collections/articles/write", DELETE_REQUEST)
                        .requireError(503, "unavailable"))
                .contains("a1-p0-1");
    }
}
