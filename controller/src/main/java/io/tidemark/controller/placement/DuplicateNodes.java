package io.tidemark.controller.placement;

import com.google.common.collect.Maps;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.IndexerState;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.NodeReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The live processes whose heartbeats are ignored, because a process at another address has their name. */
public final class DuplicateNodes {
    /** A node that restarts at a new address is a duplicate until its predecessor's heartbeats expire, which takes less. */
    static final long CONFIRMATION_MICROS = 5_000_000;

    private final LongSupplier monotonicMicros;
    private final Map<NodeInfo, Duplicate> duplicates = new HashMap<>();

    /** @param ownerAddress null until the duplicate is confirmed */
    private record Duplicate(
            NodeReport report,
            long sinceMicros,
            long heartbeatMicros,
            @Nullable String ownerAddress) {}

    DuplicateNodes(LongSupplier monotonicMicros) {
        this.monotonicMicros = monotonicMicros;
    }

    /**
     * Returns true if {@code report} is from a duplicate.
     *
     * @param owner the latest heartbeat with that name, or null if it has expired
     */
    boolean recordHeartbeat(NodeReport report, @Nullable NodeReport owner) {
        removeSilentNodes();
        if (owner == null || !keepsName(owner, report)) {
            duplicates.remove(report.getNode());
            return false;
        }
        long nowMicros = monotonicMicros.getAsLong();
        Duplicate previous = duplicates.get(report.getNode());
        // A starting indexer may yet take the name, and an owner that reports a rollback serves nothing.
        boolean isUndecided = isStartingIndexer(report) || owner.getKnowsLostWrites();
        long sinceMicros = previous == null || isUndecided ? nowMicros : previous.sinceMicros();
        String ownerAddress =
                nowMicros - sinceMicros >= CONFIRMATION_MICROS ? owner.getNode().getAddress() : null;
        duplicates.put(report.getNode(), new Duplicate(report, sinceMicros, nowMicros, ownerAddress));
        return true;
    }

    /** A live owner loses its name only to evidence of lost writes, or as an indexer that does not work to one that does. */
    private static boolean keepsName(NodeReport owner, NodeReport report) {
        if (owner.getNode().getAddress().equals(report.getNode().getAddress())) {
            return false;
        }
        if (report.getKnowsLostWrites() != owner.getKnowsLostWrites()) {
            return owner.getKnowsLostWrites();
        }
        if (!isIndexer(owner) || !isIndexer(report)) {
            return true;
        }
        IndexerState state = report.getIndexerState();
        return switch (owner.getIndexerState()) {
            case INDEXER_STARTING -> state != IndexerState.INDEXER_READY && state != IndexerState.INDEXER_DEGRADED;
            case INDEXER_STALLED -> state != IndexerState.INDEXER_READY;
            default -> true;
        };
    }

    private static boolean isIndexer(NodeReport report) {
        return report.getNode().getRolesList().contains(Role.INDEXER.getWireName());
    }

    private static boolean isStartingIndexer(NodeReport report) {
        return isIndexer(report) && report.getIndexerState() == IndexerState.INDEXER_STARTING;
    }

    /** Returns the address that has the name of {@code node}, or null unless {@code node} must stop. */
    public @Nullable String findOwnerAddress(NodeInfo node) {
        Duplicate duplicate = duplicates.get(node);
        return duplicate == null ? null : duplicate.ownerAddress();
    }

    /** Returns the duplicates as nodes that have confirmed no deletion, so that erasures wait until they have stopped. */
    public List<ClusterStatus.Node> listNodes() {
        removeSilentNodes();
        return duplicates.values().stream()
                .map(Duplicate::report)
                .map(report -> ClusterStatus.Node.newBuilder()
                        .setReport(NodeReport.newBuilder()
                                .setNode(report.getNode())
                                .setDirectoryId(report.getDirectoryId())
                                .setHasDeletedCaches(report.getHasDeletedCaches())
                                .putAllCleanedTs(Maps.transformValues(report.getCleanedTsMap(), _ -> 0L)))
                        .setIsAlive(true)
                        .build())
                .toList();
    }

    private void removeSilentNodes() {
        long expiryMicros = monotonicMicros.getAsLong() - NodeRegistry.ALIVE_TIMEOUT_MICROS;
        duplicates.values().removeIf(duplicate -> duplicate.heartbeatMicros() < expiryMicros);
    }
}
