package io.tidemark.server.identity;

import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.LogShard;
import io.tidemark.log.proto.Batch;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import io.tidemark.node.Settings;
import io.tidemark.raft.RaftMember;
import io.tidemark.raft.RatisHost;
import io.tidemark.raft.ReplicatedStateMachine;
import io.tidemark.testsupport.Polling;
import io.tidemark.testsupport.ReservedPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Writes the files of a log shard with one member. */
final class StoredShardFixture implements ReplicatedStateMachine {
    private StoredShardFixture() {}

    static NodeConfig createConfig(Path dataDirectory) throws IOException {
        return new NodeConfig(
                "log",
                Set.of(Role.LOG),
                "",
                "127.0.0.1",
                ReservedPorts.reservePort(),
                0,
                Files.createDirectories(dataDirectory),
                List.of(),
                "",
                1,
                Settings.parseOverrides(Map.of()));
    }

    /** Stores {@code batch} in shard 0, as entry 1 of term 1. */
    static void writeShard(Path dataDirectory, Batch batch) throws Exception {
        NodeConfig config = createConfig(dataDirectory);
        LogShard shard = LogShard.newBuilder().addMembers(config.getAddress()).build();
        try (NodeContext context = new NodeContext(config);
                RaftMember member = new RatisHost(context, _ -> {})
                        .startMember(Memberships.getMembership(shard), new StoredShardFixture())) {
            Polling.createPoller(Duration.ofSeconds(60), Duration.ofMillis(20)).until(member::isLeader);
            member.proposeEntry(batch.toByteString()).get();
        }
    }

    @Override
    public ByteString applyEntry(long term, long index, ByteString command) {
        return ByteString.EMPTY;
    }

    @Override
    public void restoreState(long term, long index, ByteString state) {}
}
