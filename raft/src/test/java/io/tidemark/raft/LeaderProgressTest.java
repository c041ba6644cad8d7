package io.tidemark.raft;

import static io.tidemark.raft.RaftGroupFixture.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.platform.DiskLimits;
import io.tidemark.platform.DiskSpace;
import io.tidemark.raft.proto.RaftServiceGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.RaftServer;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A leader that cannot serve loses its leadership, and one that is only as slow as its followers keeps it. */
class LeaderProgressTest {
    private final List<String> values = new ArrayList<>();
    private RaftGroupFixture group;
    private int leader;

    @BeforeEach
    void startGroup(@TempDir Path root) throws IOException {
        group = new RaftGroupFixture(root);
        group.checkReplication(values);
        leader = group.waitForLeader();
    }

    @AfterEach
    void stopGroup() throws IOException {
        group.close();
        assertThat(group.failures).isEmpty();
    }

    @Test
    void leaderWithAStalledDiskIsReplacedAndRejoins() {
        synchronized (getFlushMonitor(leader)) {
            AWAIT.alias("another leader").until(() -> {
                var _ = repeatLastValue();
                return hasAnotherLeader();
            });
            values.add("during the stall");
            group.appendValue(values.getLast());
        }
        group.checkReplication(values);
    }

    @Test
    void leaderWithALowDiskIsReplaced() {
        DiskLimits.registerDirectory(
                group.getDirectory(leader), new DiskSpace(() -> 60 << 20, 1 << 30, 64 << 20), null);
        AWAIT.alias("another leader").until(this::hasAnotherLeader);
        group.checkReplication(values);
    }

    @Test
    void leaderThatAcceptsNoCallIsReplaced() {
        group.nodes[leader].context().addService(new RaftServiceGrpc.RaftServiceImplBase() {});
        AWAIT.alias("another leader").until(this::hasAnotherLeader);
        group.appendValue("during the fault");
    }

    /** One attempt in which the leader outlasts the stall suffices, because a pause of the JVM also causes an election. */
    @Test
    void leaderOutlastsAStallOfAllDisks() {
        AWAIT.alias("a stall without an election").until(() -> {
            leader = group.waitForLeader();
            CompletableFuture<ByteString> proposal;
            synchronized (getFlushMonitor(0)) {
                synchronized (getFlushMonitor(1)) {
                    synchronized (getFlushMonitor(2)) {
                        var _ = repeatLastValue();
                        Thread.sleep(Duration.ofMillis(200));
                        proposal = repeatLastValue();
                        Thread.sleep(Duration.ofSeconds(3));
                    }
                }
            }
            return proposal.handle((_, failure) -> failure == null).join();
        });
    }

    private CompletableFuture<ByteString> repeatLastValue() {
        return group.nodes[leader].member().proposeEntry(ByteString.copyFromUtf8(values.getLast()));
    }

    private boolean hasAnotherLeader() {
        int current = group.findLeader();
        return current >= 0 && current != leader;
    }

    /** The log worker of Ratis takes this monitor after each fsync, so a thread that holds it stalls all later writes. */
    private Object getFlushMonitor(int index) {
        RaftServer.Division division =
                FieldSupport.EXTRACTION.fieldValue("division", RaftServer.Division.class, group.getRatisMember(index));
        return FieldSupport.EXTRACTION.fieldValue("fileLogWorker.writeTasks", Object.class, division.getRaftLog());
    }
}
