package io.tidemark.controller.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.controller.proto.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker causes 25 cuts a second. */
class CutDistributionTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final Invariants invariants = new Invariants(scheduler);
    private final SimulatedGroup group = new SimulatedGroup(scheduler, invariants, Integer.MAX_VALUE);
    private final SimulatedNode broker = new SimulatedNode("broker", List.of("broker"), scheduler, group, invariants);
    private final List<SimulatedNode> readers = new ArrayList<>();

    @Test
    void smallClusterUsesOnlyTheLeader() {
        startReaders(SimulatedNode.MAX_LEADER_READER_COUNT);
        measureMaxLagMicros();
        assertThat(readers.getFirst().followerMessageCount).isZero();
        assertThat(readers.getFirst().leaderMessageCount).isGreaterThan(95);
    }

    @Test
    void followersServeTheReadersOfALargeCluster() {
        startReaders(8);
        assertFollowersServeReaders();
        assertThat(broker.followerMessageCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void leaderBridgesAPausedFollowerUntilTheReadersHaveSwitched(int followerIndex) {
        startReaders(8);
        int memberIndex = IntStream.range(0, 3)
                .filter(index -> !group.processes.get(index).isLeader())
                .toArray()[followerIndex];
        readers.forEach(reader -> reader.stallInboundLink(memberIndex, 60_000_000));
        assertThat(measureMaxLagMicros()).isBetween(100_000L, 300_000L);
        assertFollowersServeReaders();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void readersKeepUpWhenAMemberRestarts(int memberIndex) {
        startReaders(8);
        group.restartProcess(memberIndex);
        assertThat(measureMaxLagMicros()).isLessThan(1_000_000);
        assertFollowersServeReaders();
    }

    @Test
    void replyFollowsTheDeferredCuts() {
        startReaders(8);
        SimulatedNode reader = readers.getFirst();
        IntStream.range(0, 3)
                .filter(index -> !group.processes.get(index).isLeader())
                .forEach(index -> reader.stallInboundLink(index, 60_000_000));
        List<Long> missingMicros = new ArrayList<>();
        scheduler.repeatAction(
                () -> 100_000,
                () -> reader.sendRequest(
                        Request.newBuilder().setGetStatus(Request.GetStatus.getDefaultInstance()),
                        reply -> missingMicros.add(reply.getStatus().getLatestTs() - getLatestTs(reader))));
        scheduler.runFor(1_000_000);
        assertThat(missingMicros).isNotEmpty().allMatch(micros -> micros <= 0);
    }

    private void assertFollowersServeReaders() {
        assertThat(measureMaxLagMicros()).as("one cut").isLessThan(50_000);
        assertThat(readers).allSatisfy(reader -> {
            assertThat(reader.leaderMessageCount).isLessThanOrEqualTo(16);
            assertThat(reader.followerMessageCount).isBetween(95, 105);
        });
    }

    private void startReaders(int readerCount) {
        for (int index = 0; index < readerCount; index++) {
            readers.add(new SimulatedNode("reader-" + index, List.of("keyword-reader"), scheduler, group, invariants));
        }
        scheduler.repeatAction(
                () -> 5_000,
                () -> broker.sendRequest(
                        Request.newBuilder()
                                .setFreshCut(Request.FreshCut.newBuilder().setIsUrgent(true)),
                        _ -> {}));
        scheduler.runFor(6_000_000);
    }

    /** Runs for 4 s with fresh message counts, and returns how far a reader's view was behind the broker's. */
    private long measureMaxLagMicros() {
        for (SimulatedNode reader : readers) {
            reader.leaderMessageCount = 0;
            reader.followerMessageCount = 0;
        }
        long maxLagMicros = 0;
        for (int step = 0; step < 400; step++) {
            scheduler.runFor(10_000);
            for (SimulatedNode reader : readers) {
                maxLagMicros = Math.max(maxLagMicros, getLatestTs(broker) - getLatestTs(reader));
            }
        }
        return maxLagMicros;
    }

    private static long getLatestTs(SimulatedNode node) {
        return node.getView().getLatestCut().getTs();
    }
}
