package io.tidemark.query.route;

import com.google.common.collect.Maps;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.cluster.Assignments;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.query.Scheduler;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.stream.BatchTarget;
import io.tidemark.query.stream.Link;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Routes a root's batches to mergers. The partitions are divided into contiguous ranges, and range i belongs to the first usable
 * broker from the i-th on, by name. Mergers keep no state, so brokers that disagree about an owner lose only batch size.
 */
public final class MergerRouter implements Router {
    private static final long HEDGE_DELAY_NANOS = 3 * ProgressRelay.INTERVAL_NANOS;

    private final String brokerName;
    private final int readersPerMerger;
    private final ReaderPool readers;
    private final BatchTarget localMerger;
    private final Link.Factory links;
    private final Scheduler scheduler;
    private final HeartbeatJitter jitter;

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
        jitter = new HeartbeatJitter(scheduler.readNanos());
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
            MergerPeer peer = peers.computeIfAbsent(node, _ -> new MergerPeer(node, links, scheduler, readers, jitter));
            peer.getLink().openStream();
            brokersByName.put(node.getName(), peer);
        }
        brokers = List.copyOf(brokersByName.values());
    }

    HeartbeatJitter getJitter() {
        return jitter;
    }

    public int countRanges() {
        return Math.clamp(
                Math.ceilDiv(readers.countReaders(), readersPerMerger),
                1,
                Math.min(brokers.size(), readers.getPartitionCount()));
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
        splitPartitions(scope.partitions(), isAllowed)
                .forEach((target, partitions) -> routes.add(new Route(target, partitions)));
        return routes;
    }

    private Map<BatchTarget, BitSet> splitPartitions(BitSet partitions, Predicate<BatchTarget> isAllowed) {
        Map<BatchTarget, BitSet> partitionsByOwner = new LinkedHashMap<>();
        int rangeCount = countRanges();
        int partitionCount = readers.getPartitionCount();
        for (int range = 0; range < rangeCount; range++) {
            BitSet subset = new BitSet();
            subset.set(range * partitionCount / rangeCount, (range + 1) * partitionCount / rangeCount);
            subset.and(partitions);
            if (!subset.isEmpty()) {
                BatchTarget owner = findOwner(range, isAllowed);
                if (owner == null) {
                    return Map.of();
                }
                partitionsByOwner.computeIfAbsent(owner, _ -> new BitSet()).or(subset);
            }
        }
        return partitionsByOwner;
    }

    private @Nullable BatchTarget findOwner(int range, Predicate<BatchTarget> isAllowed) {
        List<BatchTarget> current = brokers;
        long nowNanos = scheduler.readNanos();
        for (int i = 0; i < current.size(); i++) {
            BatchTarget broker = current.get((range + i) % current.size());
            if (isAllowed.test(broker) && (!(broker instanceof MergerPeer peer) || peer.isUsable(nowNanos))) {
                return broker;
            }
        }
        return null;
    }

    @Override
    public long getHedgeDelayNanos(Lane lane, long timeoutNanos) {
        return HEDGE_DELAY_NANOS;
    }

    /** A merger hedges its slow readers itself. It is replaced if it is silent, or so late that it may be cut off from them. */
    @Override
    public List<Route> chooseHedgeRoutes(
            BatchScope scope, BatchTarget slow, long waitNanos, long timeoutNanos, Predicate<BatchTarget> isAllowed) {
        if (!(slow instanceof MergerPeer peer)) {
            return List.of();
        }
        long nowNanos = scheduler.readNanos();
        if (peer.getSilenceNanos(nowNanos) >= HEDGE_DELAY_NANOS + jitter.getTimeoutExtensionNanos(nowNanos)) {
            peer.markSuspected();
            recordFailover(scope.lane());
            return chooseRoutes(scope, isAllowed);
        }
        return waitNanos >= timeoutNanos / FAILOVER_TIMEOUT_DIVISOR && isAllowed.test(localMerger)
                ? List.of(new Route(localMerger, scope.partitions()))
                : List.of();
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
