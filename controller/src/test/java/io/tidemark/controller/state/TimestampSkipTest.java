package io.tidemark.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.RunningTime;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.controller.ControllerFixtures;
import io.tidemark.controller.proto.CommandId;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.Genesis;
import io.tidemark.controller.proto.IdentifiedCommand;
import io.tidemark.controller.proto.Reply;
import io.tidemark.controller.proto.ViewUpdate;
import io.tidemark.controller.sequencer.StoredFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Every entry is applied to a state that was restored from a snapshot. */
class TimestampSkipTest {
    private static final long MINUTE_MICROS = TimeUnit.MINUTES.toMicros(1);
    private static final Command HIDDEN_CREATION = Command.newBuilder()
            .setCreateCollection(CreateCollection.newBuilder()
                    .setName("hidden")
                    .setTtlMs(600_000)
                    .setLoadInputCount(1))
            .build();

    private ControllerState state = ControllerState.createCluster(
            Genesis.newBuilder().setPartitionCount(4).build());
    private long clockTs = 1_800_000_000_000_000L;
    private long term = 1;
    private boolean recordsSkips = true;

    @Test
    void leasesLastTheirRunningTime() {
        applyCommand(identifyCommand(HIDDEN_CREATION));
        long taskLeaseMicros = getTaskLeaseEndTs() - clockTs;

        skipMinutes(60);
        assertThat(getView().getCollectionsList()).hasSize(1);
        assertThat(getTaskLeaseEndTs() - clockTs).isEqualTo(taskLeaseMicros);
        runMinutes(9);
        assertThat(getView().getCollectionsList()).hasSize(1);
        runMinutes(1);
        assertThat(getView().getCollectionsList()).isEmpty();
    }

    @Test
    void retentionPassesInShortRunsAfterALongStop() {
        runMinutes(1);
        skipMinutes(720);
        long deletedTs = runMinutes(1);
        for (int runCount = 0; runCount < 5; runCount++) {
            assertThat(getView().getGcHorizonTs()).isLessThan(deletedTs);
            skipMinutes(2);
            runMinutes(1);
        }

        assertThat(getView().getGcHorizonTs()).isBetween(deletedTs, deletedTs + 2 * MINUTE_MICROS);
    }

    @Test
    void aCommandKeepsItsOutcomeAcrossASkip() {
        IdentifiedCommand command = identifyCommand(ControllerFixtures.createCollection("tickets", 1));
        Reply reply = applyCommand(command);

        skipMinutes(60);

        assertThat(applyCommand(command)).isEqualTo(reply);
        runMinutes(1);
        assertThat(applyCommand(command).getFailure().getCode()).isEqualTo("commit_unknown");
    }

    @Test
    void entriesOfEarlierReleasesKeepTheirRulesAndTheirSkipsStayKnown() {
        recordsSkips = false;
        applyCommand(identifyCommand(HIDDEN_CREATION));
        long startTs = clockTs;
        skipMinutes(600);
        assertThat(getView().getCollectionsList()).isEmpty();
        runMinutes(30);
        skipMinutes(60);
        runMinutes(1);
        skipMinutes(2);
        assertThat(state.buildSnapshot().getSkippedMicros()).isEqualTo(62 * MINUTE_MICROS);
        assertThat(getView().getEpochHistory().getSkipsList()).isEmpty();

        recordsSkips = true;
        runMinutes(1);

        assertThat(computeAgeMicros(startTs)).isBetween(30 * MINUTE_MICROS, 32 * MINUTE_MICROS);
    }

    @Test
    void theOldestSkipsAreSummed() {
        long startTs = runMinutes(1);
        for (int runCount = 0; runCount < 1_100; runCount++) {
            skipMinutes(60);
            runMinutes(1);
        }

        assertThat(getView().getEpochHistory().getSkipsList()).hasSize(1_024);
        assertThat(computeAgeMicros(startTs)).isEqualTo(1_100 * MINUTE_MICROS);
    }

    private long computeAgeMicros(long earlierTs) {
        return new RunningTime(getView().getEpochHistory().getSkipsList()).computeAgeMicros(earlierTs, clockTs);
    }

    private long getTaskLeaseEndTs() {
        return state.buildSnapshot().getBulkLoads(0).getTasks(0).getLeaseEndTs();
    }

    private ViewUpdate getView() {
        return state.buildFullView(0);
    }

    private IdentifiedCommand identifyCommand(Command command) {
        return IdentifiedCommand.newBuilder()
                .setId(CommandId.newBuilder().setRequestId(clockTs))
                .setIssuedTs(clockTs)
                .setCommand(command.toBuilder().setCommitDeadlineTs(clockTs + 5_000_000))
                .build();
    }

    private Reply applyCommand(IdentifiedCommand command) {
        return applyEntry(Entry.newBuilder().addCommands(command)).getFirst();
    }

    private long runMinutes(int minuteCount) {
        clockTs += minuteCount * MINUTE_MICROS;
        applyEntry(Entry.newBuilder());
        return clockTs;
    }

    private void skipMinutes(int minuteCount) {
        term++;
        applyEntry(Entry.newBuilder().setResumeTs(clockTs + minuteCount * MINUTE_MICROS));
        clockTs += minuteCount * MINUTE_MICROS;
    }

    private List<Reply> applyEntry(Entry.Builder entry) {
        state = new ControllerState(state.buildSnapshot());
        entry.setFormatVersion(StoredFormat.VERSION)
                .setRecordsSkips(recordsSkips)
                .setClockTs(clockTs)
                .setSnapshotRetentionMicros(5 * MINUTE_MICROS)
                .setLogRetentionMicros(10 * MINUTE_MICROS);
        return state.applyEntry(term, entry.build()).replies();
    }
}
