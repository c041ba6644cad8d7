package io.tidemark.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.api.cluster.Epochs;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.Epoch;
import io.tidemark.api.proto.EpochHistory;
import io.tidemark.api.proto.HistoryPosition;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.controller.ControllerFixtures;
import io.tidemark.controller.client.ClientProtocol;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.ServerMessage;
import io.tidemark.controller.proto.StateSnapshot;
import io.tidemark.controller.state.ControllerState;
import io.tidemark.node.NodeConfig;
import io.tidemark.testsupport.ExpectedFailure;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members with their own clocks on one log. Pins, cursors and retentions age by the running time of the cuts. */
class ClockFailoverTest {
    private static final long SECOND_MICROS = 1_000_000;
    private static final long STEP_MICROS = 100_000;
    private static final long START_TS = 1_800_000_000_000_000L;

    private NodeConfig config =
            ControllerFixtures.createConfig("controller", Set.of(Role.CONTROLLER), 0, Path.of(""), List.of(), Map.of());

    private final RandomGenerator random = new SplittableRandom(1);
    private final List<CommittedEntry> log = new ArrayList<>();
    private ControllerState state;
    private Member leader;
    private long term;
    private long nowMicros;
    private boolean hasCalibratedUptime;

    private record CommittedEntry(long term, Entry entry) {}

    @ParameterizedTest
    @ValueSource(ints = {45, 600})
    void aSurvivorDoesNotCountAnOutageThatARestartedLeaderLeftOut(int outageSeconds) {
        Member survivor = new Member();
        runTerm(5, survivor);
        nowMicros += outageSeconds * SECOND_MICROS;
        Member restarted = new Member();
        restarted.wallClockOffsetMicros = -outageSeconds * SECOND_MICROS;
        runTerm(1, restarted, survivor);

        assertThat(measureTermOfOneSecond(survivor)).isBetween(SECOND_MICROS / 2, 2 * SECOND_MICROS);
        assertThat(getLagMicros()).isBetween(0L, 60 * SECOND_MICROS);
    }

    @Test
    void aFastFollowerDoesNotAccumulateDrift() {
        Member follower = new Member();
        follower.clockRate = 1.025;
        runTerm(1_200, new Member(), follower);
        assertThat(measureTermOfOneSecond(follower)).isBetween(SECOND_MICROS / 2, 2 * SECOND_MICROS);
    }

    @Test
    void aLeaderDoesNotLoseItsCommitLatency() {
        runTerm(1_200, new Member());
        assertThat(getLagMicros()).isBetween(0L, SECOND_MICROS);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 90})
    void aClientMeasuresAnOutageOfAllControllers(int outageSeconds) {
        runTerm(5, new Member());
        ClientProtocol client = connectClient();
        nowMicros += outageSeconds * SECOND_MICROS;
        runTerm(1, startMemberWithHeartbeat(client));

        assertThat(getLagMicros()).isBetween(0L, SECOND_MICROS);
        assertThat(getLatestCut().getSkippedMicros()).isZero();
    }

    @Test
    void anOutageIsSkippedIfTheOnlySurvivorMissedTheLatestCuts() {
        runTerm(5, new Member());
        ClientProtocol client = connectClient();
        nowMicros += 45 * SECOND_MICROS;
        runTerm(1, new Member());
        nowMicros += 45 * SECOND_MICROS;

        assertThat(measureTermOfOneSecond(startMemberWithHeartbeat(client))).isLessThan(2 * SECOND_MICROS);
        assertThat(getLagMicros()).isBetween(0L, SECOND_MICROS);
    }

    @Test
    void aWrongWallClockAtAFullRestartIsNotRunningTime() {
        runTerm(5, new Member());
        long startMicros = getRunningMicros();
        Member restarted = new Member();
        restarted.wallClockOffsetMicros = 3_600 * SECOND_MICROS;
        runTerm(3, restarted);

        assertThat(getLagMicros()).isNegative();
        assertThat(getRunningMicros() - startMicros).isBetween(2 * SECOND_MICROS, 3 * SECOND_MICROS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20, 90})
    void aReturnToABackupSkipsEveryAbandonedTimestamp(int backupAgeSeconds) {
        Restore restore = restoreBackup(backupAgeSeconds, 0);

        EpochHistory history = state.buildFullView(0).getEpochHistory();
        assertThatThrownBy(() -> Epochs.checkNotSkipped(
                        history, "after_ts", restore.abandoned().getTs()))
                .hasMessageContaining("skips from " + restore.backup().getTs());
        checkFeedPositions(restore);
    }

    @Test
    void aRestoreWithASlowWallClockRefusesEveryAbandonedFeedPosition() {
        Restore restore = restoreBackup(90, -60 * SECOND_MICROS);
        assertThat(state.getLatestTs()).isLessThan(restore.abandoned().getTs());
        checkFeedPositions(restore);

        runTerm(90, leader);

        assertThat(state.getLatestTs()).isGreaterThan(restore.abandoned().getTs());
        checkFeedPositions(restore);
    }

    private void checkFeedPositions(Restore restore) {
        EpochHistory history = state.buildFullView(0).getEpochHistory();
        assertThatThrownBy(() -> Epochs.checkFeedPosition(history, restore.abandoned()))
                .hasMessageContaining("is not in the cluster's history");
        Epochs.checkFeedPosition(history, restore.backup());
        Epochs.checkFeedPosition(history, getLatestPosition());
    }

    private HistoryPosition getLatestPosition() {
        return Epochs.getPosition(state.buildFullView(0).getEpochHistory(), state.getLatestTs());
    }

    /** The last positions of a backup, and of the history that its restore has abandoned. */
    private record Restore(HistoryPosition backup, HistoryPosition abandoned) {}

    private Restore restoreBackup(int backupAgeSeconds, long wallClockOffsetMicros) {
        runTerm(5, new Member());
        StateSnapshot backup = state.buildSnapshot();
        int backupEntryCount = log.size();
        HistoryPosition backupPosition = getLatestPosition();
        runTerm(backupAgeSeconds, leader);
        HistoryPosition abandonedPosition = getLatestPosition();

        state = new ControllerState(backup);
        log.subList(backupEntryCount, log.size()).clear();
        Member restored = new Member();
        restored.wallClockOffsetMicros = wallClockOffsetMicros;
        runTerm(3, restored);
        return new Restore(backupPosition, abandonedPosition);
    }

    @Test
    void aChangeOfLeaderSkipsNoTimestamp() {
        Member follower = new Member();
        follower.wallClockOffsetMicros = 30 * SECOND_MICROS;
        runTerm(5, new Member(), follower);
        follower.controller.handleMessage(_ -> {}, connectClient().buildHeartbeat(NodeReport.getDefaultInstance()));

        runTerm(1, follower);

        assertThat(state.buildFullView(0).getEpochHistory().getEpochsList())
                .extracting(Epoch::getResumedTs)
                .containsExactly(0L, 0L);
    }

    @Test
    void aSoleLeaderSkipsASuspensionButNotABrieflyWrongWallClock() {
        runTerm(5, new Member());
        long startMicros = getRunningMicros();
        leader.wallClockOffsetMicros = 3_600 * SECOND_MICROS;
        continueTerm(5, leader);
        leader.wallClockOffsetMicros = 0;
        continueTerm(15, leader);
        assertThat(getLagMicros()).isBetween(0L, SECOND_MICROS);

        leader.wallClockOffsetMicros = 3_600 * SECOND_MICROS;
        continueTerm(15, leader);

        assertThat(getLagMicros() + leader.wallClockOffsetMicros).isBetween(0L, SECOND_MICROS);
        assertThat(getRunningMicros() - startMicros).isBetween(34 * SECOND_MICROS, 36 * SECOND_MICROS);
    }

    /** The machine returns to a copy with its memory, so its process and term go on, and its wall clock is then corrected. */
    @ParameterizedTest
    @ValueSource(ints = {5, 30, 600})
    void aRevertedLeaderStartsAnEpochWhenItsWallClockSteps(int copyAgeSeconds) {
        runTerm(5, new Member());
        HistoryPosition copied = getLatestPosition();
        HistoryPosition abandoned = copied.toBuilder()
                .setTs(copied.getTs() + copyAgeSeconds * SECOND_MICROS)
                .build();

        leader.wallClockOffsetMicros = copyAgeSeconds * SECOND_MICROS;
        continueTerm(40, leader);

        checkFeedPositions(new Restore(copied, abandoned));
        assertThat(Epochs.lacksPosition(state.buildFullView(0).getEpochHistory(), abandoned))
                .isTrue();
    }

    @Test
    void aSkipWithinATermRefusesItsTimestamps() {
        runTerm(5, new Member());
        long abandonedTs = state.getLatestTs() + 300 * SECOND_MICROS;

        leader.wallClockOffsetMicros = 600 * SECOND_MICROS;
        continueTerm(15, leader);

        EpochHistory history = state.buildFullView(0).getEpochHistory();
        assertThatThrownBy(() -> Epochs.checkNotSkipped(history, "min_ts", abandonedTs))
                .hasMessageContaining("is not in the cluster's history");
        Epochs.checkNotSkipped(history, "min_ts", state.getLatestTs());
    }

    @Test
    void aWallClockThatStepsAllTheTimeStartsOneEpochAMinute() {
        runTerm(5, new Member());
        for (int second = 0; second < 150; second++) {
            leader.wallClockOffsetMicros = second % 2 * 20L * SECOND_MICROS;
            continueTerm(1, leader);
        }

        assertThat(state.buildFullView(0).getEpochHistory().getEpochsCount()).isBetween(2, 4);
    }

    @Test
    void aLeaderSkipsOnlyAsFarAsAMajorityOfTheWallClocks() {
        config = ControllerFixtures.createConfig(
                "a", Set.of(Role.CONTROLLER), 0, Path.of(""), List.of("a:1", "b:1", "c:1"), Map.of());
        runTerm(5, new Member());
        leader.wallClockOffsetMicros = 7_200 * SECOND_MICROS;
        reportWallClock("a", 7_200);
        reportWallClock("b", 0);
        reportWallClock("broker", 7_200);
        continueTerm(20, leader);
        assertThat(getLagMicros()).isBetween(0L, SECOND_MICROS);

        reportWallClock("c", 3_600);
        continueTerm(12, leader);

        assertThat(getLagMicros()).isBetween(-3_600 * SECOND_MICROS, -3_580 * SECOND_MICROS);
    }

    private void reportWallClock(String name, long offsetSeconds) {
        NodeReport report = NodeReport.newBuilder()
                .setNode(NodeInfo.newBuilder().setName(name).setAddress(name + ":1"))
                .setWallClockMicros(START_TS + nowMicros + offsetSeconds * SECOND_MICROS)
                .build();
        leader.controller.handleMessage(
                new Session() {
                    @Override
                    public void sendMessage(ServerMessage message) {}
                },
                connectClient().buildHeartbeat(report));
    }

    @Test
    void cursorsAgeByTheMeasuredPartOfAnOutageAndRetentionsByNone() {
        runTerm(5, new Member());
        Cut lastCut = getLatestCut();
        long startMicros = getRunningMicros();
        nowMicros += 600 * SECOND_MICROS;
        Member restarted = new Member();
        restarted.wallClockOffsetMicros = 3_600 * SECOND_MICROS;
        hasCalibratedUptime = true;
        runTerm(3, restarted);

        assertThat(getRunningMicros() - startMicros).isBetween(602 * SECOND_MICROS, 604 * SECOND_MICROS);
        assertThat(state.buildFullView(0).getGcHorizonTs()).isLessThan(lastCut.getTs());
    }

    @Test
    void theUptimeCoversARestoreWithASlowWallClock() {
        hasCalibratedUptime = true;
        Restore restore = restoreBackup(90, -90 * SECOND_MICROS);

        EpochHistory history = state.buildFullView(0).getEpochHistory();
        assertThatThrownBy(() -> Epochs.checkNotSkipped(
                        history, "snapshot_ts", restore.abandoned().getTs()))
                .hasMessageContaining("skips from " + restore.backup().getTs());
    }

    @Test
    @ExpectedFailure(bug = "n21_cursor_outlives_restart", message = "the age of a cursor")
    void cursorsAgeThroughAnOutageWithAReboot() {
        runTerm(5, new Member());
        long startMicros = getRunningMicros();
        nowMicros += 600 * SECOND_MICROS;
        runTerm(3, new Member());

        assertThat(getRunningMicros() - startMicros).as("the age of a cursor").isGreaterThan(600 * SECOND_MICROS);
    }

    @Test
    @ExpectedFailure(bug = "n17_restore_repeats_timestamps", message = "the refusal of an abandoned timestamp")
    void aRestoreWithARebootAndASlowWallClockRepeatsNoTimestamp() {
        long abandonedTs = restoreBackup(90, -90 * SECOND_MICROS).abandoned().getTs();
        runTerm(100, leader);

        EpochHistory history = state.buildFullView(0).getEpochHistory();
        assertThat(catchThrowable(() -> Epochs.checkNotSkipped(history, "snapshot_ts", abandonedTs)))
                .as("the refusal of an abandoned timestamp")
                .isNotNull();
    }

    private ClientProtocol connectClient() {
        ClientProtocol client = new ClientProtocol(1, () -> nowMicros, _ -> {}, 1);
        client.handleMessage(
                _ -> {},
                ServerMessage.newBuilder().addUpdates(state.buildFullView(0)).build());
        return client;
    }

    /** The member's wall clock is an hour ahead. */
    private Member startMemberWithHeartbeat(ClientProtocol client) {
        Member started = new Member();
        started.wallClockOffsetMicros = 3_600 * SECOND_MICROS;
        started.controller.handleMessage(_ -> {}, client.buildHeartbeat(NodeReport.getDefaultInstance()));
        return started;
    }

    private long measureTermOfOneSecond(Member elected) {
        long startMicros = getRunningMicros();
        runTerm(1, elected);
        return getRunningMicros() - startMicros;
    }

    private long getRunningMicros() {
        return getLatestCut().getTs() - getLatestCut().getSkippedMicros();
    }

    private long getLagMicros() {
        return START_TS + nowMicros - state.getLatestTs();
    }

    private Cut getLatestCut() {
        return state.buildFullView(0).getCut();
    }

    /** The first of {@code members} leads, and each of its entries takes one step to commit. */
    private void runTerm(int durationSeconds, Member... members) {
        term++;
        leader = members[0];
        leader.applyLog();
        continueTerm(durationSeconds, members);
    }

    private void continueTerm(int durationSeconds, Member... members) {
        for (long endMicros = nowMicros + durationSeconds * SECOND_MICROS; nowMicros < endMicros; ) {
            leader.controller.runTimers();
            nowMicros += STEP_MICROS;
            List.of(members).forEach(Member::applyLog);
        }
    }

    private final class Member implements MemberEnvironment {
        double clockRate = 1;
        long wallClockOffsetMicros;
        final ControllerMember controller = new ControllerMember(config, this, Integer.MAX_VALUE);
        private int appliedCount;

        void applyLog() {
            for (; appliedCount < log.size(); appliedCount++) {
                CommittedEntry committed = log.get(appliedCount);
                controller.applyEntry(committed.term(), appliedCount, committed.entry());
            }
        }

        @Override
        public long readMonotonicMicros() {
            return (long) (clockRate * nowMicros);
        }

        @Override
        public long readWallClockMicros() {
            return START_TS + wallClockOffsetMicros + nowMicros;
        }

        @Override
        public Cut extrapolateCut() {
            return Cut.newBuilder()
                    .setTs(hasCalibratedUptime ? START_TS + nowMicros : 0)
                    .build();
        }

        @Override
        public RandomGenerator getRandom() {
            return random;
        }

        @Override
        public boolean isLeader() {
            return equals(leader);
        }

        @Override
        public void proposeEntry(Entry entry) {
            if (state == null) {
                state = ControllerState.createCluster(entry.getGenesis());
            }
            state.applyEntry(term, entry);
            log.add(new CommittedEntry(term, entry));
        }

        @Override
        public void announceCommitIndex() {
            throw new AssertionError("No client uses a follower");
        }

        @Override
        public void compactLog(long entryTerm, long index, StateSnapshot snapshot) {
            throw new AssertionError("No snapshot is expected");
        }
    }
}
