package io.tidemark.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One lane of the target cluster: 200 readers with 400 replicas. The planner treats the two lanes independently. */
class MassPlacementTest {
    private static final int READER_COUNT = 200;
    private static final int REPLICA_COUNT = 2 * SimulatedLane.PARTITION_COUNT;

    private final SimulatedLane lane = new SimulatedLane();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void readersThatStartOverAMinuteGetEachReplicaOnce(int seed) {
        startReadersOverAMinute(seed);
        lane.runUntilStable();

        assertThat(lane.assignedPartitions.size()).isBetween(REPLICA_COUNT, REPLICA_COUNT * 6 / 5);
        assertThat(lane.peakHostReplicaCount).isLessThanOrEqualTo(3);
    }

    @Test
    void readerThatStartsLongBeforeTheOthersDoesNotDownloadEveryPartition() {
        lane.addReader("early", 0);
        runSeconds(5);

        startReadersOverAMinute(1);
        lane.runUntilStable();

        assertThat(lane.downloadCount).isLessThan(REPLICA_COUNT + SimulatedLane.PARTITION_COUNT / 2);
    }

    @Test
    void firstReaderOfLargePartitionsWaitsForTheOthers() {
        Arrays.fill(lane.rowCounts, 15_000_000);
        lane.addReader("reader-0", 0);
        runSeconds(8);

        IntStream.range(1, READER_COUNT).forEach(index -> lane.addReader("reader-" + index, index % 2));
        lane.runUntilStable();

        assertThat(lane.peakHostReplicaCount).isEqualTo(2);
    }

    @Test
    void readersThatRestartOverAMinuteKeepTheirReplicas() {
        startReadersAtOnce();
        IntStream.range(0, READER_COUNT).forEach(index -> lane.killReader("reader-" + index));
        lane.changeLeader();

        startReadersOverAMinute(1);
        lane.runUntilStable();

        assertThat(lane.assignedPartitions).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void disconnectionOfHalfTheReadersMovesNoReplicaWithALivePeer(int seed) {
        startReadersAtOnce();
        Map<String, List<Integer>> original = lane.getPartitionsByReader();
        List<String> names = new ArrayList<>(original.keySet());
        Collections.shuffle(names, new Random(seed));
        List<Integer> servedPartitions = names.stream()
                .skip(READER_COUNT / 2)
                .flatMap(name -> original.get(name).stream())
                .distinct()
                .toList();

        lane.disconnectedNames.addAll(names.subList(0, READER_COUNT / 2));
        runSeconds(15);
        int replacementCount = lane.assignedPartitions.size();
        lane.disconnectedNames.clear();
        runSeconds(240);

        assertThat(lane.assignedPartitions)
                .doesNotContainAnyElementsOf(servedPartitions)
                .doesNotHaveDuplicates();
        assertThat(replacementCount).isEqualTo(SimulatedLane.PARTITION_COUNT - servedPartitions.size());
        assertThat(lane.getPartitionsByReader()).isEqualTo(original);
    }

    @Test
    void lostZoneIsRepairedAfterFiveMinutes() {
        startReadersAtOnce();

        IntStream.range(0, READER_COUNT / 2).forEach(index -> lane.killReader("reader-" + 2 * index));
        runSeconds(300);
        assertThat(lane.assignedPartitions).isEmpty();
        lane.runUntilStable();

        assertThat(lane.getPartitionsByReader().values())
                .hasSize(READER_COUNT / 2)
                .allMatch(partitions -> partitions.size() == 4);
    }

    @Test
    void newReadersReplaceALostZoneWithoutThatDelay() {
        startReadersAtOnce();
        IntStream.range(0, READER_COUNT / 2).forEach(index -> lane.killReader("reader-" + 2 * index));
        runSeconds(30);

        IntStream.range(0, READER_COUNT / 2).forEach(index -> lane.addReader("new-" + index, 0));
        runSeconds(30);

        assertThat(lane.assignedPartitions).hasSize(REPLICA_COUNT / 2);
        assertThat(lane.getPartitionsByReader()).hasSize(READER_COUNT).doesNotContainKey("reader-0");
    }

    @Test
    void slowDownloadGetsNoFurtherReplica() {
        lane.loadSeconds = 600;
        IntStream.range(0, READER_COUNT).forEach(index -> lane.addReader("reader-" + index, index % 2));

        runSeconds(610);

        assertThat(lane.assignedPartitions.size()).isEqualTo(REPLICA_COUNT);
    }

    private void startReadersAtOnce() {
        IntStream.range(0, READER_COUNT).forEach(index -> lane.addReader("reader-" + index, index % 2));
        lane.runUntilStable();
        lane.resetCounters();
    }

    /** Each reader starts at an independent, uniformly random time. */
    private void startReadersOverAMinute(int seed) {
        int[] startRounds = new Random(seed).ints(READER_COUNT, 0, 120).toArray();
        for (int round = 0; round < 120; round++) {
            for (int index = 0; index < READER_COUNT; index++) {
                if (startRounds[index] == round) {
                    lane.addReader("reader-" + index, index % 2);
                }
            }
            lane.runRound();
        }
    }

    private void runSeconds(int secondCount) {
        IntStream.range(0, 2 * secondCount).forEach(_ -> lane.runRound());
    }
}
