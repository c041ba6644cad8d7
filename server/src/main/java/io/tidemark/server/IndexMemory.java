package io.tidemark.server;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.IndexMemoryReport;
import io.tidemark.controller.RemoteControllerClient;
import io.tidemark.index.io.ResidentMemory;
import io.tidemark.node.NodeConfig;
import java.util.Collections;
import java.util.Set;

/** Applies {@code index_memory_mib} to the process, and reports its use. */
final class IndexMemory {
    private static final Set<Role> ROLES = Set.of(Role.KEYWORD_READER, Role.VECTOR_READER, Role.INDEXER);

    private IndexMemory() {}

    /** Does nothing on a node that opens no segment. */
    static void configureBudget(NodeConfig config, boolean isMachineShared, RemoteControllerClient controller) {
        if (Collections.disjoint(config.roles(), ROLES)) {
            return;
        }
        long configuredBytes = config.settings().indexMemoryBytes();
        long defaultMebibytes = JvmOptions.forThisMachine(config.roles(), isMachineShared)
                .computeIndexMebibytes(Runtime.getRuntime().maxMemory() >> 20);
        ResidentMemory.setBudgetBytes(configuredBytes > 0 ? configuredBytes : defaultMebibytes << 20);
        controller.addReportContributor(report -> report.setIndexMemory(IndexMemoryReport.newBuilder()
                .setBudgetBytes(ResidentMemory.getBudgetBytes())
                .setResidentBytes(ResidentMemory.getResidentBytes())
                .setLoadedBytes(ResidentMemory.getLoadedBytes())
                .setEvictedBytes(ResidentMemory.getEvictedBytes())));
    }
}
