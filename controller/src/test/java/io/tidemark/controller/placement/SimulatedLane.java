package io.tidemark.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.PartitionProgress;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.Topology;
import io.tidemark.controller.proto.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The planner and the keyword readers of 200 partitions. Each round asserts that no move costs a serving replica. */
final class SimulatedLane {
    static final int PARTITION_COUNT = 200;
    private static final int RANGE_LENGTH = 20;
    private static final long ROUND_MICROS = 500_000;

    final Topology.Builder topology =
            Topology.newBuilder().setKeywordReplicaCount(2).setVectorReplicaCount(2);
    final int[] rowCounts =
            new Random(1).ints(PARTITION_COUNT, 950_000, 1_050_000).toArray();
    Placement placement = Placement.getDefaultInstance();
    int loadSeconds = 20;
    int downloadCount;
    int peakLoadingCount;
    int placementCount;
    /** The partition of each replica that was assigned. */
    final List<Integer> assignedPartitions = new ArrayList<>();
    /** These readers keep their replicas, but send no heartbeat. */
    final Set<String> disconnectedNames = new HashSet<>();

    int peakHostReplicaCount;

    private final Map<String, Reader> readers = new TreeMap<>();
    private long nowMicros;
    private NodeRegistry registry = new NodeRegistry(Duration.ofSeconds(10), () -> nowMicros);

    private record Reader(NodeInfo node, Map<Integer, Long> loadEndMicros) {}

    /** Registers readers in a seeded random order within a minute, and runs until the placement is stable. */
    void startReaders(int readerCount, int zoneCount) {
        List<Integer> indexes =
                new ArrayList<>(IntStream.range(0, readerCount).boxed().toList());
        Collections.shuffle(indexes, new Random(readerCount));
        long startMicros = nowMicros;
        for (int index : indexes) {
            addReader("reader-" + index, index % zoneCount);
            while (nowMicros - startMicros < 60_000_000L * readers.size() / readerCount) {
                runRound();
            }
        }
        runUntilStable();
    }

    void addReader(String name, int zoneIndex) {
        NodeInfo node = NodeInfo.newBuilder()
                .setName(name)
                .setZone("zone-" + zoneIndex)
                .addRoles("keyword-reader")
                .build();
        readers.put(name, new Reader(node, new TreeMap<>()));
    }

    void killReader(String name) {
        readers.remove(name);
    }

    /** Replaces the placement with one that the readers have already loaded. */
    void installPlacement(Placement loaded) {
        placement = loaded;
        getPartitionsByReader().forEach((name, partitions) -> {
            readers.get(name).loadEndMicros().clear();
            partitions.forEach(partition -> readers.get(name).loadEndMicros().put(partition, 0L));
        });
    }

    void changeLeader() {
        registry = new NodeRegistry(Duration.ofSeconds(10), () -> nowMicros);
        registry.startGracePeriod();
    }

    void resetCounters() {
        placementCount = 0;
        assignedPartitions.clear();
        downloadCount = 0;
        peakLoadingCount = 0;
        peakHostReplicaCount = 0;
    }

    /** Returns the seconds until the last change. */
    long runUntilStable() {
        long startMicros = nowMicros;
        long changeMicros = nowMicros;
        while (nowMicros - changeMicros < (loadSeconds + 12) * 1_000_000L) {
            Placement previous = placement;
            runRound();
            changeMicros = placement.equals(previous) ? changeMicros : nowMicros;
            assertThat(nowMicros - startMicros)
                    .as("microseconds without convergence")
                    .isLessThan(3_600_000_000L);
        }
        return (changeMicros - startMicros) / 1_000_000;
    }

    void runRound() {
        nowMicros += ROUND_MICROS;
        for (Reader reader : readers.values()) {
            downloadCount += Collections.frequency(reader.loadEndMicros().values(), nowMicros);
            if (disconnectedNames.contains(reader.node().getName())) {
                continue;
            }
            registry.recordHeartbeat(
                    NodeReport.newBuilder()
                            .setNode(reader.node())
                            .addAllLoadingPartitions(
                                    Sets.difference(reader.loadEndMicros().keySet(), Set.copyOf(listLoaded(reader))))
                            .addProgress(PartitionProgress.newBuilder()
                                    .setLane(Lane.KEYWORD)
                                    .addAllPartitions(listLoaded(reader))
                                    .setAppliedTs(nowMicros))
                            .build(),
                    nowMicros);
        }
        int[] previousCounts = countServingReplicas();
        List<PartitionManifest> manifests = Arrays.stream(rowCounts)
                .mapToObj(rowCount -> PartitionManifest.newBuilder()
                        .addSegments(SegmentInfo.newBuilder().setRowCount(rowCount))
                        .build())
                .toList();
        Placement previous = placement;
        Map<String, List<Integer>> previousPartitions = getPartitionsByReader();
        placement = PlacementPlanner.planPlacement(placement, manifests, topology.build(), registry);
        Map<String, List<Integer>> partitionsByReader = getPartitionsByReader();
        placementCount += placement.equals(previous) ? 0 : 1;
        partitionsByReader.forEach((name, partitions) -> partitions.stream()
                .filter(partition ->
                        !previousPartitions.getOrDefault(name, List.of()).contains(partition))
                .forEach(assignedPartitions::add));

        int loadingCount = 0;
        for (Reader reader : readers.values()) {
            List<Integer> partitions =
                    partitionsByReader.getOrDefault(reader.node().getName(), List.of());
            reader.loadEndMicros().keySet().retainAll(partitions);
            partitions.forEach(
                    partition -> reader.loadEndMicros().putIfAbsent(partition, nowMicros + loadSeconds * 1_000_000L));
            loadingCount += partitions.size() - listLoaded(reader).size();
            peakHostReplicaCount = Math.max(peakHostReplicaCount, partitions.size());
        }
        peakLoadingCount = Math.max(peakLoadingCount, loadingCount);
        int[] counts = countServingReplicas();
        assertThat(IntStream.range(0, PARTITION_COUNT)
                        .filter(partition -> counts[partition]
                                < Math.min(previousCounts[partition], topology.getKeywordReplicaCount())))
                .as("partitions that lost a serving replica")
                .isEmpty();
    }

    Map<String, List<Integer>> getPartitionsByReader() {
        Map<String, List<Integer>> partitions = new TreeMap<>();
        placement
                .getAssignmentsList()
                .forEach(assignment -> partitions.put(assignment.getNode().getName(), assignment.getPartitionsList()));
        return partitions;
    }

    /** Counts the readers whose partitions are not consecutive on the ring. */
    long countFragmentedReaders() {
        return getPartitionsByReader().values().stream()
                .filter(partitions -> partitions.stream()
                                .filter(partition -> !partitions.contains((partition + 1) % PARTITION_COUNT))
                                .count()
                        > 1)
                .count();
    }

    int countDuplicatePartitionSets() {
        return placement.getAssignmentsCount()
                - Set.copyOf(getPartitionsByReader().values()).size();
    }

    /** Returns the most readers that one of ten ranges of 20 partitions touches. */
    long countReadersOfWidestRange() {
        return IntStream.range(0, PARTITION_COUNT / RANGE_LENGTH)
                .mapToLong(range -> placement.getAssignmentsList().stream()
                        .filter(assignment -> assignment.getPartitionsList().stream()
                                .anyMatch(partition -> partition / RANGE_LENGTH == range))
                        .count())
                .max()
                .orElseThrow();
    }

    /** Returns the highest load after the worst loss of one reader, under optimal routing, relative to the mean before it. */
    double computeLoadAfterLoss() {
        List<List<Integer>> partitionSets = List.copyOf(getPartitionsByReader().values());
        double maxLoad = 0;
        for (int lostIndex = 0; lostIndex < partitionSets.size(); lostIndex++) {
            List<List<Integer>> survivors = new ArrayList<>(partitionSets);
            survivors.remove(lostIndex);
            maxLoad = Math.max(maxLoad, new OptimalRouting(survivors, PARTITION_COUNT).computeMaxLoad());
        }
        return maxLoad * partitionSets.size() / PARTITION_COUNT;
    }

    private int[] countServingReplicas() {
        int[] counts = new int[PARTITION_COUNT];
        readers.values().forEach(reader -> listLoaded(reader).forEach(partition -> counts[partition]++));
        return counts;
    }

    private List<Integer> listLoaded(Reader reader) {
        return reader.loadEndMicros().entrySet().stream()
                .filter(entry -> entry.getValue() <= nowMicros)
                .map(Map.Entry::getKey)
                .toList();
    }
}
