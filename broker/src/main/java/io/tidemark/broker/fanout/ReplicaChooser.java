package io.tidemark.broker.fanout;

import com.google.common.hash.Hashing;
import io.tidemark.api.proto.Lane;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** Covers a set of partitions with few, lightly loaded readers, greedily. */
final class ReplicaChooser {
    // Costs are in pending calls. A reader that is behind the snapshot waits for it, so it is usable as a last resort.
    private static final int PARTIAL_COVER_COST = 2;
    /** All brokers prefer one replica for each snapshot, which gives it larger batches; see {@code journal/goodput.md}. */
    private static final int NOT_PREFERRED_COST = 32;

    /** One broker of many has too few calls pending at a reader to show that it is slow; see {@code journal/scaling.md}. */
    private static final int COST_PER_LATENCY_MS = 2;

    private static final int WARM_UP_COST = 128;
    private static final int SUSPECTED_COST = 1 << 18;
    private static final int BEHIND_COST = 1 << 19;
    /** A warm reader that pauses or trails briefly still answers before a cold one. */
    private static final int COLD_COST = 1 << 20;

    private static final int FAR_BEHIND_COST = 1 << 21;
    private static final int SILENT_COST = 1 << 22;
    private static final long FAR_BEHIND_MICROS = 500_000;

    private ReplicaChooser() {}

    /** Returns disjoint targets that cover {@code partitions}, or an empty list if the allowed readers cannot. */
    static List<Target> chooseTargets(
            ReaderPool pool,
            Lane lane,
            BitSet partitions,
            long collectionId,
            long snapshotTs,
            Predicate<ReaderConnection> isAllowed) {
        long nowNanos = System.nanoTime();
        List<Target> targets = new ArrayList<>();
        BitSet uncovered = (BitSet) partitions.clone();
        while (!uncovered.isEmpty()) {
            int partition = uncovered.nextSetBit(0);
            List<ReaderConnection> readers = pool.getReplicaSet(lane, partition).getReaders();
            int firstIndex = Hashing.consistentHash(snapshotTs, Math.max(1, readers.size()));
            Target best = null;
            int lowestCost = Integer.MAX_VALUE;
            for (int i = 0; i < readers.size(); i++) {
                ReaderConnection reader = readers.get((firstIndex + i) % readers.size());
                ServedPartitions served = reader.getServedPartitions();
                long appliedTs = served.getAppliedTs(partition, collectionId);
                if (appliedTs == 0 || !isAllowed.test(reader)) {
                    continue;
                }
                BitSet covered = served.selectPartitions(uncovered, collectionId, Math.min(appliedTs, snapshotTs));
                int cost = reader.getPendingCallCount()
                        + (int) (COST_PER_LATENCY_MS * reader.getLatency().getLatencyMs(nowNanos))
                        + (i == 0 ? 0 : NOT_PREFERRED_COST)
                        + (covered.equals(uncovered) ? 0 : NOT_PREFERRED_COST + PARTIAL_COVER_COST)
                        + (reader.getSlowStart().isWarmingUp(nowNanos) ? WARM_UP_COST : 0)
                        + (reader.getSlowStart().isCold(nowNanos) ? COLD_COST : 0)
                        + (reader.isSuspected() ? SUSPECTED_COST : 0)
                        + (appliedTs < snapshotTs ? BEHIND_COST : 0)
                        + (snapshotTs - appliedTs > FAR_BEHIND_MICROS ? FAR_BEHIND_COST : 0)
                        + (reader.isResponsive(nowNanos) ? 0 : SILENT_COST);
                if (cost < lowestCost) {
                    lowestCost = cost;
                    best = new Target(reader, covered);
                }
            }
            if (best == null) {
                return List.of();
            }
            targets.add(best);
            uncovered.andNot(best.partitions());
        }
        return targets;
    }

    record Target(ReaderConnection reader, BitSet partitions) {}
}
