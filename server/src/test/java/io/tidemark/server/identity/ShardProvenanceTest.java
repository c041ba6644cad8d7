package io.tidemark.server.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.api.proto.ShardReport;
import io.tidemark.log.proto.Batch;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import io.tidemark.testsupport.FakeController;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A disk without a cluster id has one write, whose index, term and time equal those of the cluster's only write. */
@Timeout(120)
class ShardProvenanceTest {
    private static final long WRITER_ID = 1;

    @TempDir
    Path directory;

    @Test
    void adoptsADiskThatSharesAWriterWithADiskOfTheCluster() throws Exception {
        assertThat(findRefusal(WRITER_ID, true)).isNull();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "2, true"})
    void refusesAnyOtherDisk(long peerWriterId, boolean hasPeerClusterId) throws Exception {
        assertThat(findRefusal(peerWriterId, hasPeerClusterId))
                .as("the refusal of the foreign disk")
                .isInstanceOf(IdentityException.class)
                .hasMessageContaining("copy the file cluster-id");
    }

    private @Nullable Throwable findRefusal(long peerWriterId, boolean hasPeerClusterId) throws Exception {
        NodeConfig config = StoredShardFixture.createConfig(directory.resolve("node"));
        NodeConfig peerConfig = StoredShardFixture.createConfig(directory.resolve("peer"));
        FakeController controller =
                FakeController.createWithShards(1, List.of(config.getAddress(), peerConfig.getAddress()));
        Batch.Builder batch =
                Batch.newBuilder().setCommitDeadlineTs(controller.getLatestCut().getTs() + 1_000_000);
        batch.getIdBuilder().setWriterId(WRITER_ID);
        StoredShardFixture.writeShard(config.dataDirectory(), batch.build());
        batch.getIdBuilder().setWriterId(peerWriterId);
        StoredShardFixture.writeShard(peerConfig.dataDirectory(), batch.build());
        controller.reportShard(ShardReport.newBuilder()
                .setNextSequence(1)
                .setLastIndex(1)
                .setLastTerm(1)
                .build());
        controller.commitCut(1, true);

        try (NodeContext context = new NodeContext(config);
                NodeContext peer = new NodeContext(peerConfig)) {
            peer.addService(new IdentityService(peer, () -> false, () -> hasPeerClusterId));
            Throwable refusal = catchThrowable(new ShardProvenance(context, controller.getView())::checkShards);
            assertThat(ShardProvenance.readWriterIds(config.dataDirectory())).containsExactly(WRITER_ID);
            return refusal;
        }
    }
}
