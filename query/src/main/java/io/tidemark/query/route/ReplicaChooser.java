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
    // Costs are in pending queries. A reader that is behind the snapshot waits for it, so it is usable as a last
    // resort.
    /** All brokers prefer the same replicas for a snapshot, which gives those larger batches; see {@code journal/goodput.md}. */
    private static final int NOT_PREFERRED_COST = 32;

    private static final int PARTIAL_COVER_COST = NOT_PREFERRED_COST + 2;
    /** One broker of many has too few queries pending at a reader to show that it is slow; see {@code journal/scaling.md}. */
    private static final int COST_PER_LATENCY_MS = 2;

    /** One dispatch of a busy merger has over 100 queries, which would override the shares; see {@code journal/query-path-tests.md}. */
    private static final int WIDE_PENDING_QUERY_DIVISOR = 4;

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
    private final double preference;
    private final Map<ReaderPeer, Candidate> candidates = new LinkedHashMap<>();

    /** A reader's cost is computed once, so that neighbouring partitions agree and the batch needs few routes. */
    private record Candidate(ReaderPeer reader, int cost, boolean coversScope, BitSet partitions) {}

    ReplicaChooser(ReaderPool pool, BatchScope scope, long nowNanos) {
        this.pool = pool;
        this.scope = scope;
        this.nowNanos = nowNanos;
        preference = new SplittableRandom(scope.snapshotTs()).nextDouble();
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
        ReaderPeer preferred = replicas.findPreferredReader(preference);
        Candidate best = null;
        int lowestCost = Integer.MAX_VALUE;
        for (ReaderPeer reader : replicas.getReaders()) {
            long appliedTs = reader.getServedPartitions().getAppliedTs(partition, scope.collectionId());
            if (appliedTs == 0 || !isAllowed.test(reader)) {
                continue;
            }
            Candidate candidate = candidates.computeIfAbsent(reader, this::createCandidate);
            int cost = candidate.cost
                    + (reader.equals(preferred) ? 0 : NOT_PREFERRED_COST)
                    + (appliedTs < scope.snapshotTs() ? BEHIND_COST : 0)
                    + (scope.snapshotTs() - appliedTs > FAR_BEHIND_MICROS ? FAR_BEHIND_COST : 0);
            if (cost < lowestCost) {
                lowestCost = cost;
                best = candidate;
            }
        }
        return best;
    }

    private Candidate createCandidate(ReaderPeer reader) {
        boolean coversScope = reader.getServedPartitions().coversScope(scope);
        boolean isWide =
                scope.partitions().cardinality() > reader.getServedPartitions().countPartitions();
        int cost = reader.getPendingQueryCount() / (isWide ? WIDE_PENDING_QUERY_DIVISOR : 1)
                + (int) (COST_PER_LATENCY_MS * reader.getLatency().getLatencyMs(nowNanos))
                + (coversScope ? 0 : PARTIAL_COVER_COST)
                + (reader.isWarmingUp(nowNanos) ? WARM_UP_COST : 0)
                + (reader.getSlowStart().isCold(nowNanos) ? COLD_COST : 0)
                + (reader.isLaneWarmingUp() ? LANE_WARM_UP_COST : 0)
                + (reader.isSuspected() ? SUSPECTED_COST : 0)
                + (reader.isResponsive(nowNanos) ? 0 : SILENT_COST);
        return new Candidate(reader, cost, coversScope, new BitSet(0));
    }
}
