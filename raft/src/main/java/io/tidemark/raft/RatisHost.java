package io.tidemark.raft;

import io.tidemark.api.proto.GroupMembership;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.node.NodeContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.Consumer;

/** Runs each group as a Ratis server in {@code raft/<group name>} of the node's data directory. */
public final class RatisHost implements RaftHost {
    private final NodeContext context;
    private final Consumer<Throwable> failureHandler;
    private final RaftRpcService service;

    /** @param failureHandler called when a member cannot go on, as after an I/O error; it must stop the process */
    public RatisHost(NodeContext context, Consumer<Throwable> failureHandler) {
        this.context = context;
        this.failureHandler = failureHandler;
        service = new RaftRpcService(context);
        context.addService(service);
    }

    /** Hands every group that this node leads to another member, so that a planned stop costs no election timeout. */
    public void transferLeaderships() {
        service.listMembers().forEach(member -> member.getConfigurationChanger().transferLeadership());
    }

    /** Adds the state of this node's members to a heartbeat. */
    public void addReports(NodeReport.Builder heartbeat) {
        heartbeat.addAllRaftMembers(service.listReports());
    }

    @Override
    public RaftMember startMember(GroupMembership membership, ReplicatedStateMachine stateMachine) throws IOException {
        Path directory = getDirectory(membership.getGroupName());
        ReplayFilter filter = new ReplayFilter(stateMachine);
        FullDiskRecovery recovery = new FullDiskRecovery(directory, failureHandler);
        KnownGenerations generations = new KnownGenerations(directory);
        GroupSupervisor group = new GroupSupervisor(
                context,
                membership,
                directory,
                (known, memberId) -> openMember(known, memberId, generations, directory, filter, recovery),
                recovery,
                failureHandler);
        group.startSupervision();
        service.addGroup(group);
        return group;
    }

    @Override
    public boolean hasLogFiles(String groupName) throws IOException {
        Path directory = getDirectory(groupName);
        return !StoredRaftLog.listSegments(directory).isEmpty()
                || !StoredRaftLog.listSegments(StorageRepair.getQuarantine(directory))
                        .isEmpty();
    }

    @Override
    public void deleteFiles(String groupName) throws IOException {
        StorageRepair.deleteDirectory(getDirectory(groupName));
    }

    private Path getDirectory(String groupName) {
        return context.getConfig().dataDirectory().resolve("raft").resolve(groupName);
    }

    private RatisMember openMember(
            KnownMembership membership,
            int memberId,
            KnownGenerations generations,
            Path directory,
            ReplicatedStateMachine stateMachine,
            FullDiskRecovery recovery)
            throws IOException {
        recovery.prepareStart();
        generations.loadFile(membership.getLatest());
        MemberRun run = new MemberRun(
                membership.getLatest().getGroupName(), context.getConfig().getAddress(), memberId, generations);
        Set<String> excluded = service.getExcludedAddresses();
        boolean isSoleCopy = LogCompleteness.isSoleCopy(membership.getLatest());
        try {
            if (isSoleCopy) {
                LogCompleteness.checkSoleCopy(directory, membership.getLatest(), stateMachine);
            }
            return new RatisMember(context, membership, run, excluded, directory, stateMachine, recovery);
        } catch (IOException | RuntimeException failure) {
            if (!StorageRepair.isCorruption(failure)) {
                throw failure;
            }
            if (isSoleCopy) {
                IOException refusal = new IOException(LogCompleteness.describeLoss(directory), failure);
                failureHandler.accept(refusal);
                throw refusal;
            }
            CommittedEntry committed = CommittedEntryFile.readEntry(directory);
            StorageRepair.quarantineDirectory(directory, failure);
            CommittedEntryFile.replaceFile(directory, committed);
            return new RatisMember(context, membership, run, excluded, directory, stateMachine, recovery);
        }
    }
}
