package io.tidemark.raft;

import io.tidemark.api.cluster.Role;
import io.tidemark.node.NodeContext;
import io.tidemark.platform.TimeSlices;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Runs each group as a Ratis server in {@code raft/<group name>} of the node's data directory. */
public final class RatisHost implements RaftHost {
    private final NodeContext context;
    private final Consumer<Throwable> failureHandler;
    private final RaftRpcService service = new RaftRpcService();

    /** @param failureHandler called when a member cannot go on, as on a full disk; it must stop the process */
    public RatisHost(NodeContext context, Consumer<Throwable> failureHandler) {
        this.context = context;
        this.failureHandler = failureHandler;
        context.addService(service);
        // Ratis and gRPC create their own threads. The long tasks of other roles would only be interrupted more often.
        if (Set.of(Role.CONTROLLER, Role.LOG).containsAll(context.getConfig().roles())) {
            TimeSlices.shortenProcessSlices();
        }
    }

    /** Hands every group that this node leads to another member, so that a planned stop costs no election timeout. */
    public void transferLeaderships() {
        service.listMembers().forEach(RatisMember::transferLeadership);
    }

    @Override
    public RaftMember startMember(String groupName, List<String> addresses, ReplicatedStateMachine stateMachine)
            throws IOException {
        Path directory = context.getConfig().dataDirectory().resolve("raft").resolve(groupName);
        StorageRepair.truncateTornTail(directory);
        RatisMember member;
        try {
            member = new RatisMember(context, groupName, addresses, directory, stateMachine, failureHandler);
        } catch (IOException | RuntimeException failure) {
            if (!StorageRepair.isCorruption(failure)) {
                throw failure;
            }
            StorageRepair.quarantineDirectory(directory, failure);
            member = new RatisMember(context, groupName, addresses, directory, stateMachine, failureHandler);
        }
        service.addMember(groupName, member);
        return member;
    }
}
