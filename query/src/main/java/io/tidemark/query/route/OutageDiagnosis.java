package io.tidemark.query.route;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Lane;
import io.tidemark.query.Deadline;
import io.tidemark.query.batch.BatchScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** Names the partition that a refused read has waited for. */
public record OutageDiagnosis(ReaderPool pool) {
    private static final int MAX_NAMED_OUTAGE_COUNT = 3;

    /** After an outage, its reads are still in the queues, and a new replica is cold. */
    private static final Duration RECOVERY_DURATION = Duration.ofSeconds(5);

    /** Returns the partition with the fewest serving replicas, because that is the one to repair. */
    public PartitionReplicas findWeakestPartition(BatchScope scope, long nowNanos) {
        return scope.partitions().stream()
                .mapToObj(partition -> pool.getReplicas(scope.lane(), partition))
                .min(Comparator.comparingInt(
                        replicas -> replicas.countReplicas(Math.max(1, scope.snapshotTs()), nowNanos)))
                .orElseThrow();
    }

    /** Records an outage of each partition that has no responsive replica, and returns true if there is one. */
    public boolean detectOutages(BatchScope scope, long nowNanos) {
        return scope.partitions().stream()
                        .map(partition ->
                                pool.getReplicas(scope.lane(), partition).detectOutage(nowNanos) ? 1 : 0)
                        .sum()
                > 0;
    }

    /**
     * Names what used up the timeout. It names no partition that was given too little time.
     *
     * @param unanswered has the partitions without a result
     * @param dispatchNanos when the query was first sent
     */
    public TidemarkException describeTimeout(
            BatchScope unanswered, Deadline deadline, long dispatchNanos, long nowNanos) {
        PartitionReplicas suspect = findWeakestPartition(unanswered, nowNanos);
        if (suspect.getServableTs(unanswered.collectionId(), nowNanos) < unanswered.snapshotTs()) {
            return new TidemarkException(
                    ErrorCode.UNAVAILABLE,
                    "No replica of " + suspect + " serves snapshot " + unanswered.snapshotTs() + " after "
                            + deadline.timeoutMs() + " ms; retry, and check its readers in GET /v1/status");
        }
        String cause = dispatchNanos - deadline.arrivalNanos() < deadline.getTimeoutNanos() / 2
                ? "No reader of " + suspect.listReaderNames() + " answered for " + suspect + " within"
                : "The wait for a snapshot, the broker's queue and the read's earlier rounds used most of";
        return new TidemarkException(
                ErrorCode.DEADLINE_EXCEEDED,
                cause + " timeout_ms " + deadline.timeoutMs() + "; retry, or raise timeout_ms");
    }

    /**
     * Adds the partitions that had an outage during a read, or else shortly before it, to its refusal. The step that runs out of time is often a later
     * one, on healthy readers.
     */
    public TidemarkException addOutages(TidemarkException refusal, BitSet partitions, Deadline deadline) {
        if (refusal.getCode() != ErrorCode.DEADLINE_EXCEEDED
                && refusal.getCode() != ErrorCode.OVERLOADED
                && refusal.getCode() != ErrorCode.UNAVAILABLE) {
            return refusal;
        }
        String period = "During this read";
        List<PartitionReplicas> outages = listOutages(partitions, deadline.arrivalNanos());
        if (outages.isEmpty()) {
            period = "Within " + RECOVERY_DURATION.toSeconds() + " s before this read";
            outages = listOutages(partitions, deadline.arrivalNanos() - RECOVERY_DURATION.toNanos());
        }
        String names = outages.stream()
                .limit(MAX_NAMED_OUTAGE_COUNT)
                .map(PartitionReplicas::toString)
                .collect(Collectors.joining(", "));
        return names.isEmpty()
                ? refusal
                : new TidemarkException(
                        refusal.getCode(), refusal.getMessage() + ". " + period + ", no replica served " + names);
    }

    /** Returns the replica sets of {@code partitions} that had an outage after {@code startNanos}. */
    private List<PartitionReplicas> listOutages(BitSet partitions, long startNanos) {
        List<PartitionReplicas> outages = new ArrayList<>();
        for (int partition = partitions.nextSetBit(0);
                partition >= 0;
                partition = partitions.nextSetBit(partition + 1)) {
            for (Lane lane : ReaderPool.LANES) {
                PartitionReplicas replicas = pool.getReplicas(lane, partition);
                if (replicas.hadOutageSince(startNanos)) {
                    outages.add(replicas);
                }
            }
        }
        return outages;
    }
}
