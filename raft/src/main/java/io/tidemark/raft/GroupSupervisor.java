package io.tidemark.raft;

import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.proto.GroupMembership;
import io.tidemark.api.proto.MemberReport;
import io.tidemark.node.NodeContext;
import io.tidemark.platform.LockedDirectories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's part in one group in line with the membership. It runs a {@link RatisMember} while the node is a
 * member, deletes the files of a removed one, and otherwise waits as a spare.
 */
final class GroupSupervisor implements RaftMember {
    private static final Logger LOG = LoggerFactory.getLogger(GroupSupervisor.class);
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final String address;
    private final String groupName;
    private final Path directory;
    private final MemberFactory memberFactory;
    private final FullDiskRecovery diskRecovery;
    private final Consumer<Throwable> failureHandler;
    private final MembershipFile membershipFile;
    private final KnownMembership membership;
    private final Thread thread;
    private volatile @Nullable RatisMember member;
    private volatile boolean isClosed;
    // Guarded by this.
    private long reconciledVersion = -1;
    private @Nullable LogCompleteness previousCompleteness;

    interface MemberFactory {
        RatisMember openMember(KnownMembership membership, int memberId) throws IOException;
    }

    GroupSupervisor(
            NodeContext context,
            GroupMembership initial,
            Path directory,
            MemberFactory memberFactory,
            FullDiskRecovery diskRecovery,
            Consumer<Throwable> failureHandler)
            throws IOException {
        this.address = context.getConfig().getAddress();
        this.groupName = initial.getGroupName();
        this.directory = directory;
        this.memberFactory = memberFactory;
        this.diskRecovery = diskRecovery;
        this.failureHandler = failureHandler;
        // Beside the directory, so that it survives a quarantine and a removal.
        membershipFile = new MembershipFile(directory.resolveSibling(""), groupName);
        thread = Thread.ofPlatform().daemon().name(groupName + "-supervisor").unstarted(this::superviseMember);
        membership = new KnownMembership(
                Memberships.selectLatest(initial, membershipFile.readMembership()), () -> LockSupport.unpark(thread));
    }

    /** Opens the member on the caller's thread, so that a failure at start-up is thrown. */
    void startSupervision() throws IOException {
        diskRecovery.runStep(this::reconcileMember);
        thread.start();
    }

    private void superviseMember() {
        try {
            while (!isClosed) {
                LockedDirectories.checkLock(directory);
                diskRecovery.runStep(this::reconcileMember);
                LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
            }
        } catch (IOException | RuntimeException failure) {
            failureHandler.accept(failure);
        }
    }

    private synchronized void reconcileMember() throws IOException {
        if (isClosed) {
            return;
        }
        GroupMembership latest = membership.getLatest();
        int memberId = Memberships.isRemoved(latest, address) ? -1 : Memberships.findMemberId(latest, address);
        RatisMember running = member;
        if (running != null
                && (running.getRun().getMemberId() != memberId
                        || running.hasLeftConfiguration()
                        || running.needsHigherGeneration()
                        || diskRecovery.needsRestart())) {
            closeMember();
            running = null;
        }
        storeMembership(latest);
        if (running != null) {
            if (running.hasFailedElection()) {
                running.getConfigurationChanger().abandonCandidacy();
            }
            running.getConfigurationChanger().startChangeIfNeeded();
        } else if (memberId >= 0) {
            RatisMember opened = memberFactory.openMember(membership, memberId);
            if (previousCompleteness != null) {
                opened.getCompleteness().inheritAcceptedLoss(previousCompleteness);
            }
            previousCompleteness = opened.getCompleteness();
            member = opened;
        }
    }

    private void storeMembership(GroupMembership latest) throws IOException {
        if (latest.getVersion() == reconciledVersion) {
            return;
        }
        membershipFile.writeMembership(latest);
        reconciledVersion = latest.getVersion();
        var addresses = Memberships.listAddresses(latest, Memberships.ACTIVE);
        if (Memberships.isRemoved(latest, address)) {
            LOG.warn(
                    "This node was replaced in {}, whose members are {}; deleting its copy of the log",
                    groupName,
                    addresses);
            StorageRepair.deleteDirectory(directory);
        } else if (Memberships.findMemberId(latest, address) < 0) {
            LOG.warn(
                    "This node's address {} is not among the members of {}: {}. Correct --host and --rpc-port, or run"
                            + " `tidemark replace-member`",
                    address,
                    groupName,
                    addresses);
        } else if (latest.getVersion() > Memberships.INITIAL_VERSION) {
            LOG.info(
                    "The members of {} are {}, and {} are leaving",
                    groupName,
                    addresses,
                    Memberships.listAddresses(latest, Memberships.OUTGOING));
        }
    }

    private void closeMember() throws IOException {
        RatisMember running = member;
        member = null;
        if (running != null) {
            running.close();
        }
    }

    /** Returns null while the node is a spare. */
    @Nullable
    RatisMember findMember() {
        return member;
    }

    /** Returns null while the node is a spare. A member that waits for disk space is reported as not live. */
    @Nullable
    MemberReport buildReport() {
        RatisMember running = member;
        if (running != null) {
            return running.buildReport();
        }
        GroupMembership latest = membership.getLatest();
        return !isClosed
                        && Memberships.listAddresses(latest, Memberships.CURRENT)
                                .contains(address)
                ? MemberReport.newBuilder().setMembership(latest).build()
                : null;
    }

    private RatisMember getMember() throws IOException {
        RatisMember running = member;
        if (running == null) {
            throw new IOException(address + " runs no member of " + groupName);
        }
        return running;
    }

    @Override
    public GroupMembership getMembership() {
        return membership.getLatest();
    }

    @Override
    public void updateMembership(GroupMembership candidate) {
        membership.adoptIfNewer(candidate);
    }

    @Override
    public CompletableFuture<ByteString> proposeEntry(ByteString command) {
        try {
            return getMember().proposeEntry(command);
        } catch (IOException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }

    @Override
    public boolean isLeader() {
        RatisMember running = member;
        return running != null && running.isLeader();
    }

    @Override
    public @Nullable String findLeader() {
        RatisMember running = member;
        return running == null ? null : running.findLeader();
    }

    @Override
    public void announceCommitIndex() {
        RatisMember running = member;
        if (running != null) {
            running.announceCommitIndex();
        }
    }

    @Override
    public ByteString readCommand(long index) throws IOException {
        return getMember().readCommand(index);
    }

    @Override
    public synchronized void compactLog(long term, long index, ByteString state) throws IOException {
        getMember().compactLog(term, index, state);
    }

    @Override
    public synchronized long purgeLog() throws IOException {
        return getMember().purgeLog();
    }

    @Override
    public synchronized void deleteQuarantinedFiles() throws IOException {
        StorageRepair.deleteQuarantine(directory);
    }

    @Override
    public synchronized void close() throws IOException {
        isClosed = true;
        closeMember();
        storeMembership(membership.getLatest());
    }
}
