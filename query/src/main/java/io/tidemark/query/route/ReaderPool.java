package io.tidemark.query.route;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.api.proto.PartitionProgress;
import io.tidemark.api.proto.ReaderProgress;
import io.tidemark.api.proto.RelayedProgress;
import io.tidemark.query.Scheduler;
import io.tidemark.query.stream.Link;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The connections to all assigned readers, by lane and partition. */
public final class ReaderPool {
    public static final List<Lane> LANES = List.of(Lane.KEYWORD, Lane.VECTOR);
    private static final Map<String, Lane> LANES_BY_ROLE =
            Map.of(Role.KEYWORD_READER.getWireName(), Lane.KEYWORD, Role.VECTOR_READER.getWireName(), Lane.VECTOR);

    /** The primaries change after this much cluster time, so that all replicas keep their code compiled and their data resident. */
    private static final long ROTATION_MICROS = 2_000_000;

    private final LongAccumulator latestAppliedTs = new LongAccumulator(Math::max, 0);

    private final Link.Factory links;
    private final Scheduler scheduler;
    /** By partition and then by lane. It only grows. */
    private final AtomicReference<List<PartitionReplicas>> replicaSets = new AtomicReference<>(List.of());

    private final HedgePolicy keywordHedgePolicy = new HedgePolicy();
    private final HedgePolicy vectorHedgePolicy = new HedgePolicy();
    private final Map<Long, ReaderPeer> readersByProcessId = new ConcurrentHashMap<>();
    private volatile List<ReaderPeer> readers = List.of();
    private volatile long roundTripNanos;

    // Guarded by this.
    private Map<Endpoint, ReaderPeer> connections = Map.of();
    private List<Assignment> assignments = List.of();
    private Set<ReaderPeer> weightedReaders = Set.of();

    public ReaderPool(int partitionCount, Link.Factory links, Scheduler scheduler) {

        this.links = links;
        this.scheduler = scheduler;
        raisePartitionCount(partitionCount);
    }

    private void raisePartitionCount(int partitionCount) {
        replicaSets.updateAndGet(known -> Stream.concat(
                        known.stream(),
                        IntStream.range(known.size() / LANES.size(), partitionCount)
                                .boxed()
                                .flatMap(partition ->
                                        LANES.stream().map(lane -> new PartitionReplicas(lane, partition))))
                .toList());
    }

    /** Adds {@code partition} if it is new, because a request can name it before a placement does. */
    public PartitionReplicas getReplicas(Lane lane, int partition) {
        includePartition(partition);
        return replicaSets.get().get(LANES.size() * partition + (lane == Lane.KEYWORD ? 0 : 1));
    }

    void includePartition(int partition) {
        if (partition >= getPartitionCount()) {
            raisePartitionCount(partition + 1);
        }
    }

    public List<PartitionReplicas> getAllReplicas() {
        return replicaSets.get();
    }

    /** Returns the network's round trip that nine tenths of the readers do not exceed. */
    public long getRoundTripNanos() {
        return roundTripNanos;
    }

    public HedgePolicy getHedgePolicy(Lane lane) {
        return lane == Lane.KEYWORD ? keywordHedgePolicy : vectorHedgePolicy;
    }

    /** Counts the readers that are still in their {@link SlowStart}. */
    public synchronized long countWarmingReaders() {
        long nowNanos = scheduler.readNanos();
        return connections.values().stream()
                .filter(reader -> !reader.getSlowStart().hasFullShare(nowNanos))
                .count();
    }

    /** Returns true if a responsive reader has not finished the warm-up of its lane. */
    public boolean hasLaneWarmUp() {
        long nowNanos = scheduler.readNanos();
        return readers.stream().anyMatch(reader -> reader.isResponsive(nowNanos) && reader.isLaneWarmingUp());
    }

    /** Tells the controller which readers answer, so that it replaces one that no broker can reach. */
    public void fillReport(NodeReport.Builder report) {
        long nowNanos = scheduler.readNanos();
        for (ReaderPeer reader : readers) {
            if (!reader.hasFailed(nowNanos)) {
                report.addReachableReaders(reader.getNode().getName());
            } else {
                report.setUnreachableReaderCount(report.getUnreachableReaderCount() + 1);
            }
        }
    }

    int getPartitionCount() {
        return replicaSets.get().size() / LANES.size();
    }

    List<ReaderPeer> getReaders() {
        return readers;
    }

    int countReaders() {
        return readers.size();
    }

    /** Returns about how many readers of both lanes hold {@code partitions}. */
    public int estimateReaderCount(BitSet partitions) {
        return Math.ceilDiv(partitions.cardinality() * countReaders(), getPartitionCount());
    }

    Set<ReaderPeer> listReaders(BitSet partitions) {
        Set<ReaderPeer> holders = new LinkedHashSet<>();
        partitions.stream()
                .forEach(partition -> LANES.forEach(
                        lane -> holders.addAll(getReplicas(lane, partition).getReaders())));
        return holders;
    }

    void receiveRelay(RelayedProgress relay, long nowNanos) {
        ReaderPeer reader = readersByProcessId.get(relay.getProgress().getProcessId());
        if (reader != null) {
            reader.receiveRelay(relay, nowNanos);
        }
    }

    /** Follows the placement, reopens broken streams and updates the replicas' shares. Call it periodically. */
    public synchronized void refreshConnections(List<Assignment> currentAssignments) {
        boolean hasNewPlacement = !currentAssignments.equals(assignments);
        if (hasNewPlacement) {
            applyAssignments(currentAssignments);
        }
        readers.forEach(reader -> reader.getLink().openStream());
        readersByProcessId.entrySet().removeIf(entry -> {
            ReaderProgress progress = entry.getValue().getProgress();
            return progress == null || progress.getProcessId() != entry.getKey();
        });
        long nowNanos = scheduler.readNanos();
        roundTripNanos = readers.stream()
                .mapToLong(ReaderPeer::getRoundTripNanos)
                .sorted()
                .skip(readers.size() * 9L / 10)
                .findFirst()
                .orElse(0);
        Set<ReaderPeer> serving = readers.stream()
                .filter(reader -> reader.isResponsive(nowNanos)
                        && !reader.getServedPartitions().isEmpty()
                        && !reader.getSlowStart().isCold(nowNanos))
                .collect(Collectors.toSet());
        if (hasNewPlacement || !serving.equals(weightedReaders)) {
            weightedReaders = serving;
            LANES.forEach(lane -> updateShares(lane, serving));
        }
    }

    private void updateShares(Lane lane, Set<ReaderPeer> serving) {
        int partitionCount = getPartitionCount();
        List<List<ReaderPeer>> placement = IntStream.range(0, partitionCount)
                .mapToObj(partition -> getReplicas(lane, partition).getReaders().stream()
                        .filter(serving::contains)
                        .toList())
                .toList();
        int rotationCount = placement.stream().mapToInt(List::size).reduce(1, Math::max);
        var rotations = IntStream.range(0, rotationCount)
                .mapToObj(rotation -> ReplicaWeights.computeShares(placement, rotation))
                .toList();
        IntStream.range(0, partitionCount)
                .forEach(partition -> getReplicas(lane, partition)
                        .setShares(rotations.stream()
                                .map(shares -> shares.get(partition))
                                .toList()));
    }

    /** Returns the number that selects the primaries. It follows the readers' progress, so all brokers agree on it. */
    long getRotation() {
        return latestAppliedTs.get() / ROTATION_MICROS;
    }

    private void applyAssignments(List<Assignment> currentAssignments) {
        Map<Endpoint, ReaderPeer> unused = new LinkedHashMap<>(connections);
        Map<Endpoint, ReaderPeer> used = new LinkedHashMap<>();
        ListMultimap<PartitionReplicas, ReaderPeer> holders = ArrayListMultimap.create();
        for (Assignment assignment : currentAssignments) {
            Lane lane = LANES_BY_ROLE.get(assignment.getRole());
            if (lane == null) {
                continue;
            }
            NodeInfo node = assignment.getNode();
            Endpoint endpoint = new Endpoint(node.getName(), node.getAddress(), lane);
            ReaderPeer existing = unused.remove(endpoint);
            ReaderPeer reader =
                    existing != null ? existing : new ReaderPeer(node, lane, links, scheduler, this::publishProgress);
            used.put(endpoint, reader);
            assignment.getPartitionsList().forEach(partition -> holders.put(getReplicas(lane, partition), reader));
        }
        getAllReplicas().forEach(replicas -> replicas.setReaders(holders.get(replicas)));
        unused.values().forEach(reader -> reader.getLink().close());
        connections = used;
        readers = List.copyOf(used.values());
        assignments = currentAssignments;
    }

    private void publishProgress(ReaderPeer reader) {
        ReaderProgress progress = Objects.requireNonNullElse(reader.getProgress(), ReaderProgress.getDefaultInstance());
        readersByProcessId.putIfAbsent(progress.getProcessId(), reader);
        for (PartitionProgress group : progress.getPartitionsList()) {
            latestAppliedTs.accumulate(group.getAppliedTs());
            for (int i = 0; i < group.getPartitionsCount(); i++) {
                getReplicas(group.getLane(), group.getPartitions(i)).publishTimestamp(group.getAppliedTs());
            }
        }
    }

    private record Endpoint(String name, String address, Lane lane) {}
}
