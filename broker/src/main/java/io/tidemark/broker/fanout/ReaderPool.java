package io.tidemark.broker.fanout;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.grpc.Channel;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.PartitionProgress;
import io.tidemark.api.proto.ReaderProgress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The connections to all assigned readers, by lane and partition. */
public final class ReaderPool implements AutoCloseable {
    public static final List<Lane> LANES = List.of(Lane.KEYWORD, Lane.VECTOR);
    private static final Map<String, Lane> LANES_BY_ROLE =
            Map.of(Role.KEYWORD_READER.getWireName(), Lane.KEYWORD, Role.VECTOR_READER.getWireName(), Lane.VECTOR);
    /** Up to this size, every reader reports every cut. */
    private static final int MAX_UNPACED_READER_COUNT = 32;
    /** The budget for messages that carry only progress. Heartbeats, about 7 a second from each reader, can exceed it. */
    private static final int PROGRESS_MESSAGES_PER_SECOND = 2_000;

    private static final int MAX_NAMED_OUTAGE_COUNT = 3;

    private final int partitionCount;
    private final Function<String, Channel> channelsByAddress;
    private final List<ReplicaSet> replicaSets;
    private final HedgePolicy keywordHedgePolicy = new HedgePolicy();
    private final HedgePolicy vectorHedgePolicy = new HedgePolicy();
    private final TargetSplitter targetSplitter = new TargetSplitter();
    private final Semaphore largeResponsePermits = ResponseSizeLimit.createPermits();
    private final LongAdder roundCount = new LongAdder();

    // Guarded by this.
    private Map<Endpoint, ReaderConnection> connections = Map.of();
    private List<Assignment> assignments = List.of();
    private boolean isClosed;

    public ReaderPool(int partitionCount, Function<String, Channel> channelsByAddress) {
        this.partitionCount = partitionCount;
        this.channelsByAddress = channelsByAddress;
        this.replicaSets = LANES.stream()
                .flatMap(lane ->
                        IntStream.range(0, partitionCount).mapToObj(partition -> new ReplicaSet(lane, partition)))
                .toList();
    }

    public ReplicaSet getReplicaSet(Lane lane, int partition) {
        return replicaSets.get(lane == Lane.KEYWORD ? partition : partitionCount + partition);
    }

    public List<ReplicaSet> getReplicaSets() {
        return replicaSets;
    }

    ResponseSizeLimit createResponseSizeLimit() {
        return new ResponseSizeLimit(largeResponsePermits);
    }

    TargetSplitter getTargetSplitter() {
        return targetSplitter;
    }

    public HedgePolicy getHedgePolicy(Lane lane) {
        return lane == Lane.KEYWORD ? keywordHedgePolicy : vectorHedgePolicy;
    }

    /** Counts the readers that are still in their {@link SlowStart}. */
    public synchronized long countWarmingReaders() {
        long nowNanos = System.nanoTime();
        return connections.values().stream()
                .filter(reader -> !reader.getSlowStart().hasFullShare(nowNanos))
                .count();
    }

    /** Returns how many rounds of calls this broker has started. */
    public long getRoundCount() {
        return roundCount.sum();
    }

    /**
     * Adds the partitions that had an outage during a read to its refusal. The step that runs out of time is often a later
     * one, on healthy readers.
     */
    public TidemarkException addOutages(TidemarkException refusal, BitSet partitions, Deadline deadline) {
        if (refusal.getCode() != ErrorCode.DEADLINE_EXCEEDED
                && refusal.getCode() != ErrorCode.OVERLOADED
                && refusal.getCode() != ErrorCode.UNAVAILABLE) {
            return refusal;
        }
        String names = listOutages(partitions, deadline).stream()
                .limit(MAX_NAMED_OUTAGE_COUNT)
                .map(ReplicaSet::toString)
                .collect(Collectors.joining(", "));
        return names.isEmpty()
                ? refusal
                : new TidemarkException(
                        refusal.getCode(), refusal.getMessage() + ". During this read, no replica served " + names);
    }

    /** Returns the replica sets of {@code partitions} that had an outage since the read arrived. */
    public List<ReplicaSet> listOutages(BitSet partitions, Deadline deadline) {
        List<ReplicaSet> outages = new ArrayList<>();
        for (int partition = partitions.nextSetBit(0);
                partition >= 0;
                partition = partitions.nextSetBit(partition + 1)) {
            for (Lane lane : LANES) {
                ReplicaSet replicas = getReplicaSet(lane, partition);
                if (replicas.hadOutageSince(deadline.arrivalNanos())) {
                    outages.add(replicas);
                }
            }
        }
        return outages;
    }

    void countRound() {
        roundCount.increment();
    }

    /** Follows the placement and reopens broken streams. Call it periodically. */
    public synchronized void refreshConnections(List<Assignment> currentAssignments) {
        if (isClosed) {
            return;
        }
        if (!currentAssignments.equals(assignments)) {
            applyAssignments(currentAssignments);
        }
        connections.values().forEach(ReaderConnection::openStream);
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        connections.values().forEach(ReaderConnection::close);
    }

    private void applyAssignments(List<Assignment> currentAssignments) {
        Map<Endpoint, ReaderConnection> unused = new HashMap<>(connections);
        Map<Endpoint, ReaderConnection> used = new HashMap<>();
        ListMultimap<ReplicaSet, ReaderConnection> readers = ArrayListMultimap.create();
        // A snapshot prefers one position in each list. One zone's readers cover the partitions with the fewest calls.
        for (Assignment assignment : currentAssignments.stream()
                .sorted(Comparator.comparing(candidate -> candidate.getNode().getZone()))
                .toList()) {
            Lane lane = LANES_BY_ROLE.get(assignment.getRole());
            if (lane == null) {
                continue;
            }
            Endpoint endpoint = new Endpoint(
                    assignment.getNode().getName(), assignment.getNode().getAddress(), lane);
            ReaderConnection existing = unused.remove(endpoint);
            ReaderConnection connection = existing != null ? existing : createConnection(endpoint);
            used.put(endpoint, connection);
            assignment
                    .getPartitionsList()
                    .forEach(partition -> readers.put(getReplicaSet(lane, partition), connection));
        }
        replicaSets.forEach(replicaSet -> replicaSet.setReaders(readers.get(replicaSet)));
        unused.values().forEach(ReaderConnection::close);
        used.values().forEach(connection -> connection.setProgressInterval(computeProgressIntervalMs(used.size())));
        connections = used;
        assignments = currentAssignments;
    }

    private static int computeProgressIntervalMs(int readerCount) {
        return readerCount <= MAX_UNPACED_READER_COUNT ? 0 : readerCount * 1000 / PROGRESS_MESSAGES_PER_SECOND;
    }

    private ReaderConnection createConnection(Endpoint endpoint) {
        ReaderConnection connection = new ReaderConnection(
                endpoint.name(), endpoint.lane(), () -> channelsByAddress.apply(endpoint.address()), this::wakeWaiters);
        connection.startSender();
        return connection;
    }

    private void wakeWaiters(ReaderProgress progress) {
        for (PartitionProgress group : progress.getPartitionsList()) {
            for (int i = 0; i < group.getPartitionsCount(); i++) {
                getReplicaSet(group.getLane(), group.getPartitions(i)).publishTimestamp(group.getAppliedTs());
            }
        }
    }

    private record Endpoint(String name, String address, Lane lane) {}
}
