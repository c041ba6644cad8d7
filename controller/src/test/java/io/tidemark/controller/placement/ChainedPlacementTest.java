package io.tidemark.controller.placement;

import static io.tidemark.controller.placement.SimulatedLane.PARTITION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.Assignment;
import io.tidemark.controller.proto.Chain;
import io.tidemark.controller.proto.Placement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChainedPlacementTest {
    private final SimulatedLane lane = new SimulatedLane();

    @ParameterizedTest
    @CsvSource({
        "4, 2, 1.34, 3",
        "32, 1, 1.13, 6",
        "32, 2, 1.13, 6",
        "32, 3, 1.13, 6",
        "200, 2, 1.02, 22",
        "200, 3, 1.02, 22"
    })
    void chainFormsAndReturnsAfterAReplacement(
            int readerCount, int zoneCount, double maxLoad, int maxRangeReaderCount) {
        lane.startReaders(readerCount, zoneCount);
        assertChain(readerCount, zoneCount);
        assertThat(lane.computeLoadAfterLoss()).isLessThan(maxLoad);
        assertThat(lane.countReadersOfWidestRange()).isLessThanOrEqualTo(maxRangeReaderCount);
        assertThat(lane.downloadCount).isLessThan(3 * PARTITION_COUNT);

        List<List<Integer>> original = List.copyOf(lane.getPartitionsByReader().values());
        int lostCount = lane.getPartitionsByReader().get("reader-1").size();
        lane.resetCounters();
        lane.killReader("reader-1");
        lane.runUntilStable();
        lane.changeLeader();
        lane.addReader("replacement", 1 % zoneCount);
        lane.runUntilStable();
        assertThat(lane.getPartitionsByReader().values()).containsExactlyInAnyOrderElementsOf(original);
        assertThat(lane.downloadCount).isEqualTo(2 * lostCount);
    }

    @ParameterizedTest
    @CsvSource({"32, 150", "200, 20"})
    void chainReturnsWhenTheReplacementStartsBeforeTheDrain(int readerCount, int maxDownloadCount) {
        lane.startReaders(readerCount, 2);
        lane.resetCounters();
        lane.addReader("replacement", 1);
        lane.runUntilStable();
        lane.topology.addDrainingNodes("reader-1");
        lane.runUntilStable();
        assertChain(readerCount, 2);
        assertThat(lane.downloadCount).isLessThan(maxDownloadCount);
    }

    @Test
    void pairsOfAnEarlierReleaseBecomeAChainGradually() {
        lane.startReaders(40, 2);
        Placement.Builder pairs = lane.placement.toBuilder().clearChains();
        for (Assignment.Builder assignment : pairs.getAssignmentsBuilderList()) {
            int pairIndex = Integer.parseInt(assignment.getNode().getName().substring("reader-".length())) / 2;
            assignment.clearPartitions();
            IntStream.range(0, 10).forEach(index -> assignment.addPartitions(pairIndex + 20 * index));
        }
        lane.installPlacement(pairs.build());
        assertThat(lane.computeLoadAfterLoss()).isEqualTo(2);
        lane.resetCounters();
        IntStream.range(0, 100).forEach(_ -> lane.runRound());
        lane.changeLeader();
        lane.runUntilStable();
        assertChain(40, 2);
        assertThat(lane.peakLoadingCount).isLessThanOrEqualTo(PARTITION_COUNT / 5);
        assertThat(lane.peakHostReplicaCount).isLessThanOrEqualTo(10 + Rebalancer.MAX_LOADING_COUNT);
    }

    /** With consecutive runs, one of the zone with 17 readers would lie inside one of the zone with 16. */
    @Test
    void theLossOfAReaderIsSpreadBetweenZonesOfUnequalSize() {
        lane.startReaders(33, 2);
        assertThat(lane.computeLoadAfterLoss())
                .as("the load after the worst loss")
                .isLessThan(1.2);
    }

    @ParameterizedTest
    @CsvSource({"3, 2, 1.26, 3", "2, 5, 1.2, 4", "16, 20, 1.2, 8", "32, 16, 1.2, 10", "110, 90, 1.3, 26"})
    void surplusReadersOfAZoneShareFewPartitionsWithEachPeer(
            int firstZoneCount, int secondZoneCount, double maxLoad, int maxRangeReaderCount) {
        lane.loadSeconds = 1;
        for (int index = 0; index < firstZoneCount + secondZoneCount; index++) {
            lane.addReader("reader-" + index, index < firstZoneCount ? 0 : 1);
        }
        lane.runUntilStable();
        assertZoneSeparation(lane, 2);
        assertThat(lane.computeLoadAfterLoss()).isLessThan(maxLoad);
        assertThat(lane.countReadersOfWidestRange()).isLessThanOrEqualTo(maxRangeReaderCount);
    }

    @Test
    void templateHasEachPartitionOnceInEachZone() {
        Random random = new Random(1);
        for (int trial = 0; trial < 2_000; trial++) {
            double[] weights = random.doubles(1 + random.nextInt(60))
                    .map(value -> 4 * Math.pow(value, 3))
                    .toArray();
            Map<String, Integer> readerCounts = Map.of("a", 1 + random.nextInt(20), "b", 1 + random.nextInt(20));
            List<Chain.Run> runs =
                    new ChainTemplate(weights, readerCounts, 2).listRuns(random.nextInt(2 * weights.length));
            readerCounts.forEach((zone, readerCount) -> {
                List<Chain.Run> zoneRuns =
                        runs.stream().filter(run -> run.getZone().equals(zone)).toList();
                assertThat(zoneRuns).hasSize(readerCount);
                assertThat(zoneRuns.stream()
                                .flatMapToInt(run -> ChainRuns.streamPartitions(run, weights.length))
                                .sorted()
                                .toArray())
                        .isEqualTo(IntStream.range(0, weights.length).toArray());
            });
        }
    }

    @Test
    void noiseInTheWeightsMovesNoReplica() {
        lane.startReaders(32, 2);
        Placement original = lane.placement;
        Random random = new Random(3);
        Arrays.setAll(lane.rowCounts, _ -> random.nextInt(950_000, 1_050_000));
        lane.runUntilStable();
        assertThat(lane.placement).isEqualTo(original);
    }

    @Test
    void unevenZonesConvergeToSeparatedReplicas() {
        for (int seed = 0; seed < 30; seed++) {
            Random random = new Random(seed);
            SimulatedLane uneven = new SimulatedLane();
            uneven.loadSeconds = 1;
            uneven.topology.setKeywordReplicaCount(1 + random.nextInt(4));
            Arrays.setAll(uneven.rowCounts, _ -> random.nextInt(1_000_000));
            int zoneCount = 1 + random.nextInt(4);
            int readerCount = 4 + random.nextInt(12);
            for (int index = 0; index < readerCount; index++) {
                uneven.addReader("reader-" + index, index < zoneCount ? index : random.nextInt(zoneCount));
                uneven.runRound();
            }
            uneven.runUntilStable();
            assertThat(uneven.getPartitionsByReader())
                    .as("readers for seed %d", seed)
                    .hasSize(readerCount);
            assertZoneSeparation(uneven, zoneCount);
        }
    }

    private void assertChain(int readerCount, int zoneCount) {
        assertThat(lane.getPartitionsByReader()).hasSize(readerCount);
        assertThat(lane.getPartitionsByReader().values())
                .allMatch(partitions -> Math.abs(partitions.size() - 2.0 * PARTITION_COUNT / readerCount) < 1);
        assertThat(lane.countFragmentedReaders()).isZero();
        assertThat(lane.countDuplicatePartitionSets()).isZero();
        assertZoneSeparation(lane, zoneCount);
    }

    private static void assertZoneSeparation(SimulatedLane lane, int zoneCount) {
        int replicaCount = lane.topology.getKeywordReplicaCount();
        for (int partition : IntStream.range(0, PARTITION_COUNT).toArray()) {
            List<String> zones = lane.placement.getAssignmentsList().stream()
                    .filter(assignment -> assignment.getPartitionsList().contains(partition))
                    .map(assignment -> assignment.getNode().getZone())
                    .toList();
            assertThat(zones).hasSize(replicaCount);
            assertThat(Set.copyOf(zones)).hasSize(Math.min(replicaCount, zoneCount));
        }
    }
}
