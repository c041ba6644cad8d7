package io.tidemark.query.route;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.cluster.Assignments;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.query.Scheduler;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.stream.BatchTarget;
import io.tidemark.query.stream.Link;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Routes a root's batches to mergers. The partitions are divided into contiguous ranges, and range i belongs to the i-th broker by
 * name. If that one is unusable, rendezvous hashing spreads the slices of its range over the others.
 * Mergers keep no state, so brokers that disagree about an owner lose only batch size.
 */
public final class MergerRouter implements Router {
    private static final long HEDGE_DELAY_NANOS = 3 * ProgressRelay.INTERVAL_NANOS;

    /** A batch that has used this fraction of its timeout is merged locally even if its merger looks healthy. */
    private static final int FAILOVER_TIMEOUT_DIVISOR = 3;

    /** More slices would spread a range more evenly, but split more readers' partitions between two mergers. */
    private static final int SLICES_PER_RANGE = 4;

    /** Every query waits for every merger, so one that joins gets its share gradually, while it compiles its code. */
    private static final long RAMP_NANOS = Duration.ofSeconds(20).toNanos();

    /** Mergers that start within this time of the oldest one get their shares at once, because no other is warmer. */
    private static final long SIMULTANEOUS_START_NANOS = Duration.ofSeconds(10).toNanos();

    private final String brokerName;
    private final int readersPerMerger;
    private final ReaderPool readers;
    private final BatchTarget localMerger;
    private final Link.Factory links;
    private final Scheduler scheduler;

    // Guarded by this.
    private final Map<NodeInfo, MergerPeer> peers = new LinkedHashMap<>();

    private volatile List<BatchTarget> brokers;

    public MergerRouter(
            String brokerName,
            int readersPerMerger,
            ReaderPool readers,
            BatchTarget localMerger,
            Link.Factory links,
            Scheduler scheduler) {
        this.brokerName = brokerName;
        this.readersPerMerger = readersPerMerger;
        this.readers = readers;
        this.localMerger = localMerger;
        this.links = links;
        this.scheduler = scheduler;
        brokers = List.of(localMerger);
    }

    /** Follows the placement and reopens broken streams. A cluster with few readers has no streams between its brokers. */
    public synchronized void refreshPeers(List<Assignment> assignments) {
        List<NodeInfo> nodes = assignments.stream()
                .filter(assignment -> Assignments.isBroker(assignment) && readers.countReaders() > readersPerMerger)
                .map(Assignment::getNode)
                .filter(node -> !node.getName().equals(brokerName))
                .toList();
        Map<NodeInfo, MergerPeer> removed = Maps.filterKeys(peers, node -> !nodes.contains(node));
        removed.values().forEach(peer -> peer.getLink().close());
        removed.clear();
        Map<String, BatchTarget> brokersByName = new TreeMap<>(Map.of(brokerName, localMerger));
        for (NodeInfo node : nodes) {
            MergerPeer peer = peers.computeIfAbsent(node, _ -> new MergerPeer(node, links, scheduler, readers));
            peer.getLink().openStream();
            brokersByName.put(node.getName(), peer);
        }
        brokers = List.copyOf(brokersByName.values());
    }

    /**
     * Saturated brokers are all late, and replacing them would add messages when they can least be afforded, so the timeouts for
     * silence grow with the median lateness. One late merger delays the replacement of no other.
     */
    long computeTimeoutExtensionNanos(long nowNanos) {
        long[] extensionsNanos = Streams.stream(Iterables.filter(brokers, MergerPeer.class))
                .filter(MergerPeer::canMerge)
                .mapToLong(peer -> peer.getJitter().getTimeoutExtensionNanos(nowNanos))
                .sorted()
                .toArray();
        return extensionsNanos.length == 0 ? 0 : extensionsNanos[(extensionsNanos.length - 1) / 2];
    }

    private boolean isSilent(MergerPeer peer, long timeoutNanos, long nowNanos) {
        long excessNanos = peer.getSilenceNanos(nowNanos) - timeoutNanos;
        return excessNanos >= 0 && excessNanos >= computeTimeoutExtensionNanos(nowNanos);
    }

    private boolean isUsable(BatchTarget broker, long nowNanos) {
        return !(broker instanceof MergerPeer peer)
                || (peer.isHealthy() && !isSilent(peer, ProgressRelay.RELAY_TIMEOUT_NANOS, nowNanos));
    }

    public int countRanges() {
        return Math.clamp(
                Math.ceilDiv(readers.countReaders(), readersPerMerger),
                1,
                Math.min(brokers.size(), readers.getPartitionCount()));
    }

    /** Returns the larger of a root's number of mergers and a merger's number of readers. */
    public int computeMaxFanOut() {
        int rangeCount = countRanges();
        return Math.max(rangeCount, Math.ceilDiv(readers.countReaders(), rangeCount));
    }

    /** Returns true if a batch for {@code partitions} has too many readers for its root alone. */
    public boolean needsMergers(BitSet partitions) {
        return readers.estimateReaderCount(partitions) > readersPerMerger && countRanges() > 1;
    }

    /** Returns the partitions for which this broker is the merger. */
    BitSet findLocalPartitions() {
        BitSet partitions = new BitSet();
        partitions.set(0, readers.getPartitionCount());
        return splitPartitions(partitions, _ -> true).getOrDefault(localMerger, new BitSet());
    }

    @Override
    public List<Route> chooseRoutes(BatchScope scope, Predicate<BatchTarget> isAllowed) {
        List<Route> routes = new ArrayList<>();
        long minAgeNanos = drawMinAgeNanos();
        long nowNanos = scheduler.readNanos();
        Map<BatchTarget, BitSet> warmRanges = splitPartitions(
                scope.partitions(),
                isAllowed.and(
                        broker -> !(broker instanceof MergerPeer peer) || peer.getAgeNanos(nowNanos) >= minAgeNanos));
        (warmRanges.isEmpty() ? splitPartitions(scope.partitions(), isAllowed) : warmRanges)
                .forEach((target, partitions) -> routes.add(new Route(target, partitions)));
        return routes;
    }

    /** Returns a random age, which a merger has with a probability that rises to 1 during its ramp. */
    private long drawMinAgeNanos() {
        long nowNanos = scheduler.readNanos();
        long maxAgeNanos = 0;
        for (MergerPeer peer : Iterables.filter(brokers, MergerPeer.class)) {
            maxAgeNanos = Math.max(maxAgeNanos, peer.getAgeNanos(nowNanos));
        }
        return Math.min(
                maxAgeNanos - SIMULTANEOUS_START_NANOS, scheduler.getRandom().nextLong(RAMP_NANOS));
    }

    private Map<BatchTarget, BitSet> splitPartitions(BitSet partitions, Predicate<BatchTarget> isAllowed) {
        Map<BatchTarget, BitSet> partitionsByOwner = new LinkedHashMap<>();
        List<BatchTarget> current = brokers;
        long nowNanos = scheduler.readNanos();
        BitSet usableIndexes = new BitSet();
        for (int index = 0; index < current.size(); index++) {
            usableIndexes.set(index, isAllowed.test(current.get(index)) && isUsable(current.get(index), nowNanos));
        }
        if (usableIndexes.isEmpty()) {
            return Map.of();
        }
        readers.includePartition(partitions.length() - 1);
        int sliceCount = SLICES_PER_RANGE * countRanges();
        int partitionCount = readers.getPartitionCount();
        for (int slice = 0; slice < sliceCount; slice++) {
            int start = partitions.nextSetBit(slice * partitionCount / sliceCount);
            int end = (slice + 1) * partitionCount / sliceCount;
            if (start >= 0 && start < end) {
                BatchTarget owner = current.get(findOwnerIndex(slice, usableIndexes));
                partitionsByOwner.computeIfAbsent(owner, _ -> new BitSet()).set(start, end);
            }
        }
        partitionsByOwner.values().forEach(owned -> owned.and(partitions));
        return partitionsByOwner;
    }

    private static int findOwnerIndex(int slice, BitSet usableIndexes) {
        if (usableIndexes.get(slice / SLICES_PER_RANGE)) {
            return slice / SLICES_PER_RANGE;
        }
        HashFunction hash = Hashing.murmur3_32_fixed(slice);
        return usableIndexes.stream()
                .boxed()
                .max(Comparator.comparingInt(index -> hash.hashInt(index).asInt()))
                .orElseThrow();
    }

    @Override
    public long getHedgeDelayNanos(Lane lane, long timeoutNanos) {
        return HEDGE_DELAY_NANOS;
    }

    /** A merger hedges its slow readers itself. It is replaced if it is silent, or so late that it may be cut off from them. */
    @Override
    public List<Route> chooseHedgeRoutes(
            BatchScope scope,
            int queryCount,
            BatchTarget slow,
            long waitNanos,
            long timeoutNanos,
            Predicate<BatchTarget> isAllowed) {
        if (!(slow instanceof MergerPeer peer)) {
            return List.of();
        }
        long nowNanos = scheduler.readNanos();
        List<Route> routes = List.of();
        int cost = queryCount;
        if (isSilent(peer, HEDGE_DELAY_NANOS, nowNanos)) {
            peer.markSuspected();
            routes = chooseRoutes(scope, isAllowed);
        } else if (waitNanos >= timeoutNanos / FAILOVER_TIMEOUT_DIVISOR && isAllowed.test(localMerger)) {
            routes = List.of(new Route(localMerger, scope.partitions()));
            // A merger that sends heartbeats has passed the batch on, so each of its readers would search twice.
            cost *= scope.partitions().cardinality();
        }
        return !routes.isEmpty()
                        && readers.getHedgePolicy(scope.lane())
                                .tryRepeatQueries(cost, peer.hasFailed(nowNanos) || !peer.canMerge())
                ? routes
                : List.of();
    }

    @Override
    public void recordResults(Lane lane, int resultCount) {
        readers.getHedgePolicy(lane).recordResults(resultCount);
    }

    /** A merger has already tried every replica before it reports any other code. */
    @Override
    public boolean isRetriable(ErrorCode code) {
        return code == ErrorCode.UNAVAILABLE;
    }

    @Override
    public void recordFailover(Lane lane) {
        readers.getHedgePolicy(lane).recordFailover();
    }
}
