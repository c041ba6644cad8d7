package io.tidemark.query.route;

import io.tidemark.query.batch.BatchScope;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gives each partition of one batch to its cheapest replica. Not thread-safe. */
final class ReplicaChooser {
    /** Costs are in milliseconds of latency. A primary has larger batches, and so may be this much slower than an idle replica. */
    private static final int SECONDARY_COST = 48;

    /** One reader with all partitions needs no probe, one set-up and one top-k. */
    private static final int PARTIAL_COVER_COST = SECONDARY_COST + 2;

    /** Pending queries show a backlog before the latency does, but the batches of a healthy primary have hundreds. */
    private static final int PENDING_QUERIES_PER_COST = 16;

    /** Replicas that together use more of one reader's cores than this share the batches that either could answer alone. */
    private static final int MAX_PRIMARY_CPU_PERCENT = 60;

    /** A reader with this many pending queries may be one cut behind, because a query alone would cost another one a whole scan. */
    private static final int MIN_BATCHING_QUERY_COUNT = 4;

    private static final long TOLERATED_LAG_MICROS = 60_000;

    private static final int WARM_UP_COST = 128;
    private static final int SUSPECTED_COST = 1 << 18;
    private static final int BEHIND_COST = 1 << 19;
    /** A warm reader that pauses or trails briefly still answers before a cold one. */
    private static final int COLD_COST = 1 << 20;

    /** Such a reader is also cold. It still answers before one that is far behind. */
    private static final int LANE_WARM_UP_COST = COLD_COST - SUSPECTED_COST / 2;

    private static final int FAR_BEHIND_COST = 1 << 21;
    private static final int SILENT_COST = 1 << 22;
    private static final long FAR_BEHIND_MICROS = 500_000;

    private final ReaderPool pool;
    private final BatchScope scope;
    private final long nowNanos;
    private final long rotation;
    private final double sharePosition;
    private final Map<ReaderPeer, Candidate> candidates = new LinkedHashMap<>();

    /** A reader's cost is computed once, so that neighbouring partitions agree and the batch needs few routes. */
    private record Candidate(ReaderPeer reader, int cost, long requiredTs, boolean coversScope, BitSet partitions) {}

    ReplicaChooser(ReaderPool pool, BatchScope scope, long nowNanos) {
        this.pool = pool;
        this.scope = scope;
        this.nowNanos = nowNanos;
        rotation = pool.getRotation();
        sharePosition = new SplittableRandom(nowNanos + scope.snapshotTs()).nextDouble();
    }

    List<Route> chooseRoutes(Predicate<ReaderPeer> isAllowed) {
        BitSet partitions = scope.partitions();
        ReaderPeer soleReader = findSoleReader(isAllowed);
        if (soleReader != null) {
            return List.of(new Route(soleReader, partitions));
        }
        for (int partition = partitions.nextSetBit(0);
                partition >= 0;
                partition = partitions.nextSetBit(partition + 1)) {
            Candidate best = chooseReplica(partition, isAllowed);
            if (best == null) {
                return List.of();
            }
            best.partitions.set(partition);
        }
        List<Route> routes = new ArrayList<>();
        for (Candidate candidate : candidates.values()) {
            if (!candidate.partitions.isEmpty()) {
                routes.add(new Route(candidate.reader, candidate.partitions));
            }
        }
        return routes;
    }

    /** Returns the best replica of the first partition if it has all the others too. */
    @Nullable
    ReaderPeer findSoleReader(Predicate<ReaderPeer> isAllowed) {
        Candidate best = chooseReplica(scope.partitions().nextSetBit(0), isAllowed);
        return best != null && best.coversScope ? best.reader : null;
    }

    private @Nullable Candidate chooseReplica(int partition, Predicate<ReaderPeer> isAllowed) {
        PartitionReplicas replicas = pool.getReplicas(scope.lane(), partition);
        boolean isBusy = replicas.sumCpuPercent() > MAX_PRIMARY_CPU_PERCENT;
        Candidate best = null;
        int lowestCost = Integer.MAX_VALUE;
        for (ReaderPeer reader : replicas.getReaders()) {
            long appliedTs = reader.getServedPartitions().getAppliedTs(partition, scope.collectionId());
            if (appliedTs == 0 || !isAllowed.test(reader)) {
                continue;
            }
            Candidate candidate = candidates.computeIfAbsent(reader, this::createCandidate);
            // Fractional shares even out the load of wide batches only.
            ReaderPeer primary = replicas.findPrimary(rotation, candidate.coversScope ? 0.5 : sharePosition);
            int roleCost = reader.equals(primary) ? 0 : SECONDARY_COST;
            int cost = candidate.cost
                    + (isBusy && candidate.coversScope ? reader.getPendingQueryCount() / 2 : roleCost)
                    + (appliedTs < candidate.requiredTs ? BEHIND_COST : 0)
                    + (scope.snapshotTs() - appliedTs > FAR_BEHIND_MICROS ? FAR_BEHIND_COST : 0);
            if (cost < lowestCost) {
                lowestCost = cost;
                best = candidate;
            }
        }
        return best;
    }

    private Candidate createCandidate(ReaderPeer reader) {
        long requiredTs = scope.snapshotTs()
                - (reader.getPendingQueryCount() >= MIN_BATCHING_QUERY_COUNT ? TOLERATED_LAG_MICROS : 0);
        boolean coversScope = reader.getServedPartitions().coversScope(scope, requiredTs);
        int cost = reader.getPendingQueryCount() / PENDING_QUERIES_PER_COST
                + (int) reader.getLatency().getLatencyMs(nowNanos)
                + (coversScope ? 0 : PARTIAL_COVER_COST)
                + (reader.isWarmingUp(nowNanos) ? WARM_UP_COST : 0)
                + (reader.getSlowStart().isCold(nowNanos) ? COLD_COST : 0)
                + (reader.isLaneWarmingUp() ? LANE_WARM_UP_COST : 0)
                + (reader.isSuspected() ? SUSPECTED_COST : 0)
                + (reader.isResponsive(nowNanos) ? 0 : SILENT_COST);
        return new Candidate(reader, cost, requiredTs, coversScope, new BitSet(0));
    }
}
