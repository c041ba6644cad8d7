package io.tidemark.api.cluster;

import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CommandResult;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.ErasureStatus;
import io.tidemark.api.proto.Garbage;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.ShardReport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One process's connection to the controller group. It registers the node, sends heartbeats and follows leader
 * changes. Each future completes within a few seconds, and fails with a {@code TidemarkException}.
 */
public interface ControllerClient {
    ClusterView getView();

    /**
     * Calls {@code listener} after each new cut is in the view, in order, on one thread that must not block. After a
     * reconnection cuts can be missing: {@code previous_ts} shows the gap and {@link #readCuts} fills it.
     */
    void addCutListener(Consumer<Cut> listener);

    /**
     * Returns the cuts that have shard ranges and {@code afterTs < ts}, in order, with a bounded count. Fails with
     * {@code snapshot_expired} if {@code afterTs} is below the truncated timestamp.
     */
    CompletableFuture<CutPage> readCuts(long afterTs);

    /**
     * Returns a timestamp through which the collection has no record above {@code afterTs}, even in the truncated log. It is
     * {@code afterTs} itself if none is known, or if no pin covers {@code afterTs}.
     */
    default CompletableFuture<Long> findIdleThroughTs(long collectionId, long afterTs) {
        return CompletableFuture.completedFuture(afterTs);
    }

    /** As {@link #findIdleThroughTs}, for all records of a partition. It needs no pin. */
    default CompletableFuture<Long> findPartitionIdleThroughTs(int partition, long afterTs) {
        return CompletableFuture.completedFuture(afterTs);
    }

    /** Returns the timestamp of a cut that was proposed after this call began, once the view includes it. */
    CompletableFuture<Long> requestFreshCut();

    /**
     * Like {@link #requestFreshCut()}, but waits for the sequencer's next regular cut instead of causing one, so that
     * periodic staleness proofs add no Raft entries.
     */
    CompletableFuture<Long> awaitFreshCut();

    /**
     * Commits {@code command} at most once, and completes when the view includes it. Any failure but {@code commit_unknown}
     * means that it never commits. Otherwise it commits by its {@code commit_deadline_ts} or never, and not after a command
     * that this client is given later.
     */
    CompletableFuture<CommandResult> submitCommand(Command command);

    /** Sends a shard's position without waiting. The shard repeats it until a cut covers it. */
    void reportShard(ShardReport report);

    /** Lets a role add its progress and backlog to each heartbeat. */
    void addReportContributor(Consumer<NodeReport.Builder> contributor);

    CompletableFuture<ClusterStatus> getStatus();

    /** Returns the manifests of all partitions. A client whose view can lack some, as a reader's does, overrides it. */
    default CompletableFuture<List<PartitionManifest>> fetchManifests() {
        ClusterView view = getView();
        return CompletableFuture.completedFuture(IntStream.range(0, view.getPartitionCount())
                .mapToObj(view::getManifest)
                .toList());
    }

    CompletableFuture<Garbage> getGarbage(boolean includeReferences);

    /** Fails with {@code invalid_request} unless a pending or recent purge began at {@code purgeTs}. */
    CompletableFuture<ErasureStatus> getPurge(long purgeTs);

    /** Every cut with shard ranges in {@code (afterTs, throughTs]}. */
    record CutPage(List<Cut> cuts, long throughTs) {}
}
