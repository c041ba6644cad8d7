package io.tidemark.server;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.IndexMemoryReport;
import io.tidemark.controller.RemoteControllerClient;
import io.tidemark.index.io.ResidentMemory;
import io.tidemark.index.io.ScratchArena;
import io.tidemark.node.NodeConfig;
import java.util.Collections;
import java.util.Set;

/** Applies {@code index_memory_mib} to the process, reports its use, and limits merges to the remaining memory. */
final class IndexMemory {
    private static final Set<Role> ROLES = Set.of(Role.KEYWORD_READER, Role.VECTOR_READER, Role.INDEXER);

    private IndexMemory() {}

    /** Does nothing on a node that opens no segment. */
    static void configureBudget(NodeConfig config, boolean isMachineShared, RemoteControllerClient controller) {
        if (Collections.disjoint(config.roles(), ROLES)) {
            return;
        }
        long configuredBytes = config.settings().indexMemoryBytes();
        JvmOptions options = JvmOptions.forThisMachine(config.roles(), isMachineShared);
        long heapMebibytes = Runtime.getRuntime().maxMemory() >> 20;
        ResidentMemory.setBudgetBytes(
                configuredBytes > 0 ? configuredBytes : options.computeIndexMebibytes(heapMebibytes) << 20);
        long mergeMebibytes = options.computeMergeMebibytes(heapMebibytes, ResidentMemory.getBudgetBytes() >> 20);
        ScratchArena.setLimit(new ScratchArena.Limit(mergeMebibytes << 20, config.dataDirectory()));
        controller.addReportContributor(report -> report.setIndexMemory(IndexMemoryReport.newBuilder()
                .setBudgetBytes(ResidentMemory.getBudgetBytes())
                .setResidentBytes(ResidentMemory.getResidentBytes())
                .setLoadedBytes(ResidentMemory.getLoadedBytes())
                .setEvictedBytes(ResidentMemory.getEvictedBytes())));
    }
}
