package io.tidemark.indexer.merge;

import com.google.common.collect.Comparators;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.proto.ErasurePlan;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.indexer.task.TaskDiskBudget;
import io.tidemark.node.Settings;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * An erasure or a drop makes rewrites due in all partitions at once, and the store keeps their inputs for the copy hold.
 * This class admits them in batches that leave a local store's disk above its minimum, one batch in each hold. If no rewrite
 * fits although no batch holds space, waiting gains nothing, and all are admitted. It considers the partitions of all
 * indexers, because they share the store. Confined to the coordinator thread. See {@code journal/bugs/purge-fills-disk.md}.
 */
public final class RewriteAdmission {
    /** A further rewrite of a batch needs twice its space, which leaves some for writes and readers' downloads. */
    private static final int BATCH_SPACE_FACTOR = 2;
    /** Rewrites get half of the time that the retentions leave of {@code max_erasure_delay}, and may wait a quarter of it. */
    private static final int MAX_DELAY_DIVISOR = 8;

    private static final Duration REPLACED_OBJECT_LIFETIME = Duration.ofMinutes(1);
    private static final Duration DELETION_DELAY = Duration.ofSeconds(20);

    private final ClusterView view;
    private final TaskDiskBudget budget;
    private final long snapshotRetentionMicros;
    /** The time from a rewrite's commit until its inputs are deleted. */
    private final long holdMicros;

    private final long maxDelayMicros;
    private final Map<Integer, Rewrite> rewritesByPartition = new TreeMap<>();
    /** When the inputs of the latest batch are deleted. */
    private long holdEndTs;

    private enum State {
        POSTPONED,
        IN_BATCH,
        /** Admitted although the disk may become low. */
        FORCED
    }

    private static final class Rewrite {
        final long startTs;
        long deadlineTs = Long.MAX_VALUE;
        String firstInputName = "";
        long outputBytes;
        State state = State.POSTPONED;

        Rewrite(long startTs) {
            this.startTs = startTs;
        }
    }

    public RewriteAdmission(ClusterView view, Settings settings, TaskDiskBudget budget) {
        this.view = view;
        this.budget = budget;
        snapshotRetentionMicros = TimeUnit.MICROSECONDS.convert(settings.snapshotRetention());
        Duration lifetime = Comparators.min(REPLACED_OBJECT_LIFETIME, settings.snapshotRetention());
        holdMicros = TimeUnit.MICROSECONDS.convert(
                Comparators.max(settings.computeStoreCopyHold(), lifetime).plus(DELETION_DELAY));
        maxDelayMicros =
                TimeUnit.MICROSECONDS.convert(settings.maxErasureDelay().minus(settings.computeErasureWait()))
                        / MAX_DELAY_DIVISOR;
    }

    /** Returns false also for a rewrite that became due after the latest {@link #updateRewrites}. */
    public boolean isAdmitted(int partition) {
        Rewrite rewrite = rewritesByPartition.get(partition);
        return rewrite == null ? !isControlled(view.getManifest(partition)) : rewrite.state != State.POSTPONED;
    }

    /** The rewrite of a damaged partition may be unable to start, and would then stay in the batch. */
    private boolean isControlled(PartitionManifest manifest) {
        return budget.hasLocalStore() && manifest.getDamageCount() == 0;
    }

    public void updateRewrites(BitSet assignedPartitions, Retention retention) {
        long nowTs = view.getLatestCut().getTs();
        for (int partition = 0; partition < view.getPartitionCount(); partition++) {
            updateRewrite(partition, assignedPartitions.get(partition), retention, nowTs);
        }
        fillBatch(nowTs);
        for (Rewrite rewrite : rewritesByPartition.values()) {
            if (rewrite.state == State.POSTPONED && !canWait(rewrite, nowTs)) {
                rewrite.state = State.FORCED;
            }
        }
    }

    private void updateRewrite(int partition, boolean isAssigned, Retention retention, long nowTs) {
        PartitionManifest manifest = view.getManifest(partition);
        if (!isControlled(manifest)) {
            rewritesByPartition.remove(partition);
            return;
        }
        ErasurePlan.Target target =
                view.getErasurePlan().getTargetsOrDefault(partition, ErasurePlan.Target.getDefaultInstance());
        Optional<MergePolicy.Merge> erasure = view.getErasurePlan().containsTargets(partition)
                ? MergePolicy.selectErasureMerge(manifest, target)
                : Optional.empty();
        Optional<MergePolicy.Merge> merge = erasure.isPresent() || view.isIndexingPaused()
                ? erasure
                : MergePolicy.selectRewrite(manifest.getSegmentsList(), retention);
        String firstInputName =
                merge.map(due -> due.inputs().getFirst().getName()).orElse("");
        Rewrite previous = rewritesByPartition.remove(partition);
        boolean isCommitted = previous != null && !previous.firstInputName.equals(firstInputName);
        if (isCommitted && nowTs < holdEndTs) {
            holdEndTs = nowTs + holdMicros;
        }
        if (merge.isEmpty()) {
            return;
        }
        Rewrite rewrite = previous == null ? new Rewrite(nowTs) : previous;
        // An erasure's deadline counts from its timestamp, so that a restart does not extend it.
        long dueTs = erasure.isPresent() ? Math.min(nowTs, target.getErasureTs() + snapshotRetentionMicros) : nowTs;
        rewrite.deadlineTs = Math.min(rewrite.deadlineTs, dueTs + maxDelayMicros);
        rewrite.firstInputName = firstInputName;
        rewrite.outputBytes = TaskDiskBudget.estimateOutputBytes(merge.get(), retention);
        // Another indexer may have decided otherwise. With lasting decisions, each would wait for the other.
        if (isCommitted || !isAssigned) {
            rewrite.state = State.POSTPONED;
        }
        rewritesByPartition.put(partition, rewrite);
    }

    private void fillBatch(long nowTs) {
        long batchBytes = 0;
        for (Rewrite rewrite : rewritesByPartition.values()) {
            if (rewrite.state == State.IN_BATCH) {
                batchBytes += rewrite.outputBytes;
                holdEndTs = nowTs + holdMicros;
            }
        }
        for (Rewrite rewrite : rewritesByPartition.values()) {
            boolean isFirst = nowTs >= holdEndTs;
            long requiredBytes =
                    isFirst ? rewrite.outputBytes : BATCH_SPACE_FACTOR * (batchBytes + rewrite.outputBytes);
            if (rewrite.state == State.POSTPONED && !budget.isStoreLowAfter(requiredBytes)) {
                rewrite.state = State.IN_BATCH;
                batchBytes += rewrite.outputBytes;
                holdEndTs = nowTs + holdMicros;
            }
        }
    }

    /** The first hold after {@code startTs} frees the inputs of ordinary merges, and those of a previous process's batch. */
    private boolean canWait(Rewrite rewrite, long nowTs) {
        return rewrite.outputBytes > 0
                && nowTs < rewrite.deadlineTs
                && (nowTs < holdEndTs || (nowTs < rewrite.startTs + holdMicros && !budget.isStoreLowAfter(0)));
    }
}
