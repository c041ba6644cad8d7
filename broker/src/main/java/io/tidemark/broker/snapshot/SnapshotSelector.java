package io.tidemark.broker.snapshot;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Epochs;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Lane;
import io.tidemark.broker.admission.RollbackGate;
import io.tidemark.query.Deadline;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.route.PartitionReplicas;
import io.tidemark.query.route.ReaderPool;
import io.tidemark.query.route.TimestampWaiters;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Picks a timestamp that the needed partitions can serve now. See {@code journal/snapshot-selection.md}. */
public final class SnapshotSelector {
    /** The freshness that a read gives up so that a second replica can serve it too. */
    private static final long MAX_REDUNDANCY_LAG_MICROS = 100_000;
    /** Bounds one wait, because a placement change wakes no waiter. */
    private static final long MAX_WAIT_NANOS = Duration.ofMillis(250).toNanos();

    /** A wider read waits for the mergers to relay the progress. */
    private static final int MAX_PROGRESS_REQUEST_COUNT = 16;

    /** A selection for more partitions is reused for {@link #REUSE_NANOS}, because it visits each of their replicas twice. */
    private static final int MAX_UNCACHED_PARTITION_COUNT = 16;

    private static final long REUSE_NANOS = Duration.ofMillis(10).toNanos();
    private static final int CACHE_SIZE = 64;

    private record Selection(
            long collectionId, List<Lane> lanes, BitSet partitions, long snapshotTs, long expiryNanos) {}

    /** Indexed by a hash of the collection id and the lanes. */
    private final AtomicReferenceArray<@Nullable Selection> recentSelections = new AtomicReferenceArray<>(CACHE_SIZE);

    private final ClusterView view;
    private final ReaderPool readers;
    private final FreshnessProof freshness;
    private final TimestampWaiters cutWaiters = new TimestampWaiters();

    public SnapshotSelector(ControllerClient controller, ReaderPool readers, FreshnessProof freshness) {
        this.view = controller.getView();
        this.readers = readers;
        this.freshness = freshness;
        controller.addCutListener(cut -> cutWaiters.publishTimestamp(cut.getTs()));
    }

    /**
     * Blocks until a snapshot satisfies {@code request}. The result is at or below the view's latest cut, so the view
     * knows of every collection that was dropped before it. A fresh snapshot includes the collection's creation and
     * its publication.
     */
    public long selectSnapshot(
            SnapshotRequest request, Collection collection, List<Lane> lanes, BitSet partitions, Deadline deadline) {
        if (request.exactTs().isPresent()) {
            long snapshotTs = request.exactTs().getAsLong();
            checkRetained(snapshotTs);
            awaitCut("snapshot_ts", snapshotTs, deadline);
            Epochs.checkNotSkipped(view.getEpochHistory(), "snapshot_ts", snapshotTs);
            Epochs.checkNotSkipped(view.getEpochHistory(), "min_ts", request.minTs());
            awaitWatermark(
                    listReplicas(lanes, partitions), collection.getId(), snapshotTs, ErrorCode.UNAVAILABLE, deadline);
            return snapshotTs;
        }
        long namedTs = Math.max(collection.getCreatedTs(), collection.getPublishedTs());
        // The view lists a collection just before it has the cut that named it.
        awaitCut("min_ts", Math.max(request.minTs(), namedTs), deadline);
        // A later snapshot would lack the write with that commit_ts, which a restore has undone.
        Epochs.checkNotSkipped(view.getEpochHistory(), "min_ts", request.minTs());
        long freshTs = Math.max(awaitFreshTs(deadline), Math.max(namedTs, view.getGcHorizonTs()));
        long floorTs = Math.max(freshTs, request.minTs());
        ErrorCode lagCode = request.minTs() >= freshTs ? ErrorCode.MIN_TS_NOT_REACHED : ErrorCode.TOO_STALE;
        int cacheIndex = Math.floorMod(collection.getId() + lanes.hashCode(), CACHE_SIZE);
        Selection recent = recentSelections.get(cacheIndex);
        if (recent != null
                && recent.collectionId == collection.getId()
                && recent.snapshotTs >= floorTs
                && System.nanoTime() - recent.expiryNanos < 0
                && recent.lanes.equals(lanes)
                && recent.partitions.equals(partitions)) {
            return recent.snapshotTs;
        }
        List<PartitionReplicas> needed = listReplicas(lanes, partitions);
        long watermarkTs = awaitWatermark(needed, collection.getId(), floorTs, lagCode, deadline);
        long snapshotTs = preferRedundantTs(
                needed,
                collection.getId(),
                floorTs,
                Math.min(watermarkTs, view.getLatestCut().getTs()));
        if (partitions.cardinality() > MAX_UNCACHED_PARTITION_COUNT) {
            recentSelections.set(
                    cacheIndex,
                    new Selection(collection.getId(), lanes, partitions, snapshotTs, System.nanoTime() + REUSE_NANOS));
        }
        return snapshotTs;
    }

    /**
     * Returns the check for a read's first result, which throws {@link StaleSnapshotException}. The readers' progress precedes their
     * results, so it shows a stop of this broker's clocks. Call this before {@link #selectSnapshot}. A repeated read passes.
     */
    public Consumer<BatchScope> createFreshnessCheck(SnapshotRequest request, Deadline deadline) {
        if (request.exactTs().isPresent() || freshness.hasRevocationSince(deadline.arrivalNanos())) {
            return _ -> {};
        }
        return scope -> {
            long observedTs = Math.max(
                    view.getLatestCut().getTs(),
                    readers.getReplicas(
                                    scope.lane(), Math.max(0, scope.partitions().nextSetBit(0)))
                            .getReportedTs(PartitionReplicas.NO_COLLECTION));
            if (!freshness.confirmSnapshot(scope.snapshotTs(), observedTs, deadline.arrivalNanos())) {
                throw new StaleSnapshotException();
            }
        };
    }

    private List<PartitionReplicas> listReplicas(List<Lane> lanes, BitSet partitions) {
        List<PartitionReplicas> needed = new ArrayList<>(lanes.size() * partitions.cardinality());
        for (Lane lane : lanes) {
            for (int index = partitions.nextSetBit(0); index >= 0; index = partitions.nextSetBit(index + 1)) {
                needed.add(readers.getReplicas(lane, index));
            }
        }
        return needed;
    }

    private void checkRetained(long snapshotTs) {
        long horizonTs = view.getGcHorizonTs();
        if (snapshotTs < horizonTs) {
            throw new TidemarkException(
                    ErrorCode.SNAPSHOT_EXPIRED,
                    "snapshot_ts " + snapshotTs + " is below the oldest retained snapshot " + horizonTs
                            + "; read a newer snapshot, and pin it with POST /v1/pins for long work");
        }
    }

    /** Throws a refusal that names the cause unless a hybrid search of every partition could run now. */
    public void checkReady() {
        RollbackGate.checkView(view);
        if (view.getLogShards().isEmpty()) {
            throw new TidemarkException(ErrorCode.UNAVAILABLE, "The log has no shards yet; start three log nodes");
        }
        Deadline expired = Deadline.startNow(0);
        awaitWatermark(
                readers.getAllReplicas(),
                PartitionReplicas.NO_COLLECTION,
                awaitFreshTs(expired),
                ErrorCode.TOO_STALE,
                expired);
    }

    private void awaitCut(String fieldName, long targetTs, Deadline deadline) {
        while (view.getLatestCut().getTs() < targetTs) {
            long waitNanos = getWaitNanos(deadline);
            if (waitNanos <= 0) {
                // The clients look for these words, and then forget a commit_ts that a restore has undone.
                String proof = freshness.isUnissued(targetTs, deadline.arrivalNanos())
                        ? ", so the cluster has not issued it"
                        : "";
                throw new TidemarkException(
                        ErrorCode.MIN_TS_NOT_REACHED,
                        fieldName + " " + targetTs + " is above the latest timestamp "
                                + view.getLatestCut().getTs() + " after " + deadline.timeoutMs()
                                + " ms" + proof
                                + "; pass a commit_ts or snapshot_ts from this cluster, or raise timeout_ms");
            }
            cutWaiters.awaitTimestamp(
                    targetTs, waitNanos, () -> view.getLatestCut().getTs() >= targetTs);
        }
    }

    private long awaitFreshTs(Deadline deadline) {
        while (true) {
            long freshTs = freshness.getFreshTs(deadline.arrivalNanos());
            if (freshTs != FreshnessProof.NO_PROOF) {
                return freshTs;
            }
            long waitNanos = getWaitNanos(deadline);
            if (waitNanos <= 0) {
                throw new TidemarkException(
                        ErrorCode.TOO_STALE,
                        "This broker has had no cut from the controller for 2 s, so it cannot prove that a snapshot"
                                + " is fresh; retry on another broker, and check the controller nodes");
            }
            freshness.awaitProof(deadline.arrivalNanos(), waitNanos);
        }
    }

    /** Returns the safe watermark once it is at or above {@code floorTs}. */
    private static long awaitWatermark(
            List<PartitionReplicas> needed, long collectionId, long floorTs, ErrorCode lagCode, Deadline deadline) {
        // A servable timestamp of 0 means that there is no replica.
        long targetTs = Math.max(1, floorTs);
        while (true) {
            long nowNanos = System.nanoTime();
            PartitionReplicas slowest = needed.getFirst();
            long watermarkTs = Long.MAX_VALUE;
            for (PartitionReplicas replicaSet : needed) {
                long servableTs = replicaSet.getServableTs(collectionId, nowNanos);
                if (servableTs < watermarkTs) {
                    watermarkTs = servableTs;
                    slowest = replicaSet;
                }
            }
            if (watermarkTs >= targetTs) {
                return watermarkTs;
            }
            long waitNanos = getWaitNanos(deadline);
            if (waitNanos <= 0) {
                throw describeLag(slowest, collectionId, targetTs, lagCode, deadline);
            }
            for (PartitionReplicas replicaSet : needed) {
                if (replicaSet.getServableTs(collectionId, nowNanos) < targetTs) {
                    replicaSet.requestProgress(targetTs, needed.size() > MAX_PROGRESS_REQUEST_COUNT);
                }
            }
            slowest.awaitTimestamp(collectionId, targetTs, waitNanos);
        }
    }

    /** Partitions whose second replica is missing or far behind do not hold the snapshot back. */
    private static long preferRedundantTs(
            List<PartitionReplicas> needed, long collectionId, long floorTs, long watermarkTs) {
        long nowNanos = System.nanoTime();
        long lowestAcceptedTs = Math.max(floorTs, watermarkTs - MAX_REDUNDANCY_LAG_MICROS);
        long snapshotTs = watermarkTs;
        for (PartitionReplicas replicaSet : needed) {
            long redundantTs = replicaSet.getRedundantTs(collectionId, nowNanos);
            if (redundantTs >= lowestAcceptedTs) {
                snapshotTs = Math.min(snapshotTs, redundantTs);
            }
        }
        return snapshotTs;
    }

    private static TidemarkException describeLag(
            PartitionReplicas slowest, long collectionId, long targetTs, ErrorCode lagCode, Deadline deadline) {
        long reportedTs = slowest.getReportedTs(collectionId);
        String advice = " after " + deadline.timeoutMs() + " ms; retry, and check its readers in GET /v1/status";
        if (reportedTs == 0 || reportedTs >= targetTs) {
            return new TidemarkException(ErrorCode.UNAVAILABLE, "No replica of " + slowest + " responds" + advice);
        }
        if (slowest.getReportedTs(PartitionReplicas.NO_COLLECTION) >= targetTs) {
            advice = " of this collection after " + deadline.timeoutMs()
                    + " ms, because it is still indexing a large write request; retry, or raise timeout_ms";
        }
        return new TidemarkException(
                lagCode,
                "The read needs snapshot " + targetTs + ", but " + slowest + " has applied only " + reportedTs
                        + advice);
    }

    /** An interrupt, which means that the broker is stopping, ends the wait like a timeout. */
    private static long getWaitNanos(Deadline deadline) {
        return Thread.currentThread().isInterrupted() ? 0 : Math.min(MAX_WAIT_NANOS, deadline.getRemainingNanos());
    }
}
