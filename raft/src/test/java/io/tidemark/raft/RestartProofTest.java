package io.tidemark.raft;

import static io.tidemark.raft.RaftGroupFixture.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.cluster.MembershipChanges;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.raft.proto.MemberStatusRequest;
import io.tidemark.raft.proto.RunRecord;
import io.tidemark.testsupport.ExpectedFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 restarts while node 2 is down. It rejoins without that node only if it can prove that it has lost nothing. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RestartProofTest {
    @TempDir
    Path root;

    private final List<String> values = new ArrayList<>();
    private RaftGroupFixture group;

    @BeforeEach
    void startGroup() throws IOException {
        group = new RaftGroupFixture(root);
        group.checkReplication(values);
        group.waitForLiveMembers();
        waitForRecord();
    }

    @AfterEach
    void stopGroup() throws IOException {
        group.close();
        assertThat(group.failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void memberWithItsDiskRejoinsRepeatedly(int leader) throws IOException {
        group.stopNode(2);
        for (int count = 0; count < 2; count++) {
            group.moveLeadership(leader);
            group.checkReplication(values);
            group.stopProcess(1);
            group.startNode(1);
            group.checkReplication(values);
        }
    }

    @Test
    @ExpectedFailure(bug = "n32_restart_beside_lost_member_stops_writes", message = "the members that it waits for")
    void memberWithItsDiskRejoinsAfterAReboot() throws IOException {
        group.stopNode(2);
        group.stopNode(1);
        group.startNode(1);

        RecoveryGuard guard = group.getRatisMember(1).getGuard();
        AWAIT.until(() -> guard.listPendingMembers().equals(Set.of(group.addresses.get(2)))
                || group.getRatisMember(1).buildReport().getIsLive());
        // The reply that completes a proof is recorded just before the guard opens.
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
        assertThat(guard.listPendingMembers())
                .as("the members that it waits for")
                .isEmpty();
    }

    /** The old node accepts connections and never replies, as a paused one does. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberRejoinsDuringTheReplacementOfASilentNode(boolean isLost) throws IOException {
        group.stopNode(2);
        MembershipChanges changes = new MembershipChanges(Memberships.createMembership(
                        "test", Memberships.INITIAL_VERSION, group.addresses.subList(0, 3)))
                .replaceMember(group.addresses.get(2), group.addresses.get(3));
        group.nodes[0]
                .member()
                .updateMembership((isLost ? changes.markLost(group.addresses.get(2)) : changes).buildMembership());
        group.checkReplication(values);
        group.stopProcess(1);
        int port = Integer.parseInt(group.addresses.get(2).replaceFirst(".*:", ""));
        try (var _ = new ServerSocket(port, 10, InetAddress.getLoopbackAddress())) {
            group.startNode(1);
            group.checkReplication(values);
            assertThat(group.getRatisMember(1).getGuard().listSkippedMembers()).contains(group.addresses.get(2));
        }
    }

    /** The copy is from the same run and term, and lacks one entry. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void oldDiskWaitsThroughRepeatedRestarts(int leader) throws IOException {
        group.moveLeadership(leader);
        group.checkReplication(values);
        group.stopNode(2);
        group.copyDisk(1, root.resolve("copy"));
        group.checkReplication(values);
        group.stopProcess(1);
        restoreDisk();
        for (int count = 0; count < 2; count++) {
            group.startNode(1);
            assertWait();
            group.stopProcess(1);
        }
    }

    @Test
    void emptyDiskWaits() throws IOException {
        group.stopNode(2);
        group.stopProcess(1);
        group.deleteDisk(1);
        group.startNode(1);
        assertWait();
    }

    /** The first machine has kept both its disk and its shared memory. */
    @Test
    void memberThatRanOnAnotherMachineWaits() throws IOException {
        Path path = RunRecordFile.getPath(group.addresses.get(1), "test");
        group.stopProcess(1);
        group.copyDisk(1, root.resolve("copy"));
        byte[] record = Files.readAllBytes(path);
        group.stopNode(1);
        group.startNode(1);
        group.checkReplication(values);
        group.stopNode(2);
        group.checkReplication(values);

        group.stopNode(1);
        restoreDisk();
        Files.write(path, record);
        group.startNode(1);
        assertWait();
    }

    @Test
    void restartedPeerIssuesANewToken() throws IOException {
        long token = readRecord().getTokensOrThrow(group.addresses.get(0));
        group.stopNode(0);
        group.startNode(0);
        group.checkReplication(values);
        AWAIT.alias("a new token").until(() -> readRecord().getTokensOrThrow(group.addresses.get(0)) != token);
        group.stopNode(2);
        group.checkReplication(values);
        group.stopProcess(1);
        group.startNode(1);
        group.checkReplication(values);
    }

    @Test
    void delayedRequestOfTheSameRunKeepsItsToken() {
        RatisMember member = group.getRatisMember(0);
        MemberStatusRequest.Builder request =
                MemberStatusRequest.newBuilder().setSenderAddress("other:1").setRunId(1);
        long token = member.handleStatusRequest(request.build()).getToken();
        assertThat(member.handleStatusRequest(request.build()).getToken()).isEqualTo(token);
        assertThat(member.handleStatusRequest(request.setRunId(2).build()).getToken())
                .isNotEqualTo(token);
    }

    @Test
    void recordOfAnEarlierClusterAtThisAddressBoundsNoLaterRun() throws IOException {
        RunRecord earlier =
                readRecord().toBuilder().setTerm(100).setMembershipVersion(100).build();
        group.stopNode(1);
        RunRecordFile.replaceFile(group.addresses.get(1), "test").writeRecord(earlier);
        group.startNode(1);
        group.checkReplication(values);
        waitForRecord();
        group.stopNode(2);
        group.checkReplication(values);
        group.stopProcess(1);
        group.startNode(1);
        group.checkReplication(values);
    }

    private void restoreDisk() throws IOException {
        group.deleteDisk(1);
        Files.move(root.resolve("copy"), group.getDirectory(1));
    }

    /** The wait outlasts the interval at which a member completes its record. */
    private void assertWait() {
        RecoveryGuard guard = group.getRatisMember(1).getGuard();
        AWAIT.alias("the reply of node 0")
                .until(() -> !guard.listPendingMembers().contains(group.addresses.get(0)));
        AWAIT.during(Duration.ofMillis(1200)).until(() -> {
            assertThat(guard.listPendingMembers()).isEqualTo(Set.of(group.addresses.get(2)));
            return true;
        });
    }

    private void waitForRecord() {
        AWAIT.alias("a complete record").until(() -> readRecord().getIsComplete());
    }

    /** Retries a read that overlaps a write. */
    private RunRecord readRecord() {
        Path path = RunRecordFile.getPath(group.addresses.get(1), "test");
        return AWAIT.ignoreExceptions()
                .until(
                        () -> RunRecord.parseDelimitedFrom(
                                ChecksummedFiles.readFile(path).newInput()),
                        _ -> true);
    }
}
