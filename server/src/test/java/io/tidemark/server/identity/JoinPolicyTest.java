package io.tidemark.server.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.cluster.ClusterId;
import io.tidemark.api.proto.NodeIdentity;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class JoinPolicyTest {
    private static final ClusterId OWN = new ClusterId("a".repeat(16));
    private static final ClusterId FOREIGN = new ClusterId("b".repeat(16));
    private static final NodeIdentity EMPTY = NodeIdentity.getDefaultInstance();

    private final JoinPolicy emptyController = createPolicy(null, false, true);
    private final JoinPolicy establishedController = createPolicy(OWN, true, true);

    @Test
    void aClusterIsCreatedOnlyIfEveryControllerIsEmpty() {
        assertThat(emptyController.chooseCluster(List.of(EMPTY), true)).isNull();
        assertThat(emptyController.chooseCluster(List.of(EMPTY, EMPTY), false)).isEqualTo(ClusterId.UNASSIGNED);
    }

    @Test
    void aWipedControllerJoinsUnlessTheOthersDisagree() {
        assertThat(emptyController.chooseCluster(List.of(createReply(OWN)), false))
                .isEqualTo(OWN);
        assertThat(emptyController.chooseCluster(List.of(createReply(OWN), EMPTY), false))
                .isEqualTo(OWN);
        assertThat(emptyController.chooseCluster(List.of(createReply(OWN), createReply(FOREIGN)), true))
                .isNull();
    }

    @Test
    void onlyAForeignMajorityStopsAnEstablishedController() {
        NodeIdentity provisional =
                createReply(FOREIGN).toBuilder().setHasControllerState(false).build();

        assertThat(establishedController.chooseCluster(List.of(createReply(FOREIGN), createReply(OWN)), false))
                .isEqualTo(OWN);
        assertThat(establishedController.chooseCluster(List.of(createReply(FOREIGN), provisional), true))
                .isNull();
        assertThatThrownBy(() ->
                        establishedController.chooseCluster(List.of(createReply(FOREIGN), createReply(FOREIGN)), false))
                .hasMessageContainingAll(OWN.text(), FOREIGN.text());
    }

    @Test
    void controllersThatKeptOnlyTheirIdFilesCreateNoCluster() {
        assertThatThrownBy(() -> createPolicy(OWN, false, true).chooseCluster(List.of(EMPTY, EMPTY), false))
                .hasMessageContaining("no controller has that cluster's state");
    }

    @Test
    void onlyANodeThatKnowsItsClusterStartsWithoutReplies() {
        assertThat(createPolicy(OWN, false, false).chooseCluster(List.of(), false))
                .isNull();
        assertThat(createPolicy(OWN, false, false).chooseCluster(List.of(), true))
                .isEqualTo(OWN);
        assertThat(createPolicy(null, false, false).chooseCluster(List.of(EMPTY, EMPTY), true))
                .isNull();
    }

    private static JoinPolicy createPolicy(@Nullable ClusterId storedId, boolean hasState, boolean isController) {
        return new JoinPolicy(new StoredIdentity(Path.of("data"), storedId, hasState), 3, isController);
    }

    private static NodeIdentity createReply(ClusterId clusterId) {
        return NodeIdentity.newBuilder()
                .setClusterId(clusterId.text())
                .setHasControllerState(true)
                .build();
    }
}
