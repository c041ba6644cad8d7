package io.tidemark.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.tidemark.api.cluster.Role;
import java.lang.management.ManagementFactory;
import java.util.Set;

/** How many log shards fit into a log node's memory; see {@code journal/member-replacement.md}. */
public final class LogShardCapacity {
    /** The direct memory that each Raft member allocates when it starts. It must hold the largest entry. */
    public static final int WRITE_BUFFER_BYTES = 34 << 20;

    /** Leaves half of the direct memory to the network. A busy shard also caches about one write buffer's size on the heap. */
    private static final long GROUP_BYTES = 2L * WRITE_BUFFER_BYTES;

    /** Ends a refusal. */
    public static final String ADVICE = "A node needs " + (GROUP_BYTES >> 20)
            + " MiB of -Xmx (and of -XX:MaxDirectMemorySize, if set) for each log shard and for the controller, and twice that"
            + " -Xmx if it has other roles";

    private static final Set<Role> RAFT_ROLES = Set.of(Role.CONTROLLER, Role.LOG);

    private LogShardCapacity() {}

    /** Returns at least 1. A limit on this JVM's direct memory is assumed to apply to the node too. */
    public static int computeMaxShardCount(long maxHeapBytes, Set<Role> roles) {
        long maxDirectBytes = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxDirectMemorySize")
                .getValue());
        // The budgets of the other roles are fractions of the same heap.
        long heapBytes = RAFT_ROLES.containsAll(roles) ? maxHeapBytes : maxHeapBytes / 2;
        long memoryBytes = maxDirectBytes == 0 ? heapBytes : Math.min(heapBytes, maxDirectBytes);
        return Math.clamp(memoryBytes / GROUP_BYTES - (roles.contains(Role.CONTROLLER) ? 1 : 0), 1, Integer.MAX_VALUE);
    }
}
