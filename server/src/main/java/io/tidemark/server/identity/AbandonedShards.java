package io.tidemark.server.identity;

import com.google.common.io.MoreFiles;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.GroupMembership;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.Pin;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.node.NodeConfig;
import io.tidemark.raft.MembershipFile;
import io.tidemark.raft.RatisHost;
import io.tidemark.raft.StoredRaftLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a log node whose disk is newer than the cluster's backup from bringing the abandoned history back. See
 * {@code journal/shard-added-again-after-restore.md}.
 */
final class AbandonedShards {
    private static final Logger LOG = LoggerFactory.getLogger(AbandonedShards.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    /** Also begins the names of a shard's quarantine and membership file. */
    private static final Pattern GROUP_NAME = Pattern.compile("log-[0-9]+");

    private final NodeConfig config;
    private final ControllerClient controller;
    private final ClusterView view;
    private final Path raftDirectory;

    AbandonedShards(NodeConfig config, ControllerClient controller) {
        this.config = config;
        this.controller = controller;
        view = controller.getView();
        raftDirectory = StoredIdentity.getGroupDirectory(config.dataDirectory(), "");
    }

    /**
     * Blocks until every shard on the disk is deleted or safe to start, or throws {@link IdentityException}.
     *
     * @param isDiskAbandoned the disk has seen writes that the operator has given up
     */
    void checkShards(boolean isDiskAbandoned) throws IOException, InterruptedException {
        while (true) {
            try {
                for (String groupName : listGroupNames()) {
                    if (isDiskAbandoned || isAheadOfControllers(groupName)) {
                        controller.requestFreshCut().get();
                        checkShard(groupName, isDiskAbandoned);
                    }
                }
                return;
            } catch (ExecutionException failure) {
                LOG.debug("Cannot compare {} with the controllers; retrying", raftDirectory, failure);
                Thread.sleep(RETRY_INTERVAL);
            }
        }
    }

    /** A compaction is no write, so a disk that is not known as abandoned can be ahead too. */
    private boolean isAheadOfControllers(String groupName) throws IOException {
        Optional<LogShard> shard = findShard(groupName);
        return shard.isEmpty()
                || StoredRaftLog.readSnapshotIndex(raftDirectory.resolve(groupName))
                        > shard.get().getTruncatedIndex();
    }

    private void checkShard(String groupName, boolean isDiskAbandoned)
            throws IOException, ExecutionException, InterruptedException {
        Path directory = raftDirectory.resolve(groupName);
        LogShard shard = findShard(groupName).orElse(null);
        if (shard == null) {
            if (isDiskAbandoned) {
                deleteShard(directory);
            } else if (StoredRaftLog.readSnapshotIndex(directory) >= 0
                    || readDeadlines(directory, -1).getCount() > 0) {
                throw new IdentityException(
                        directory + " holds a log shard that the controllers lack, so they run on old"
                                + " copies of their disks. " + StoreComparison.ROLLBACK_ADVICE
                                + ". If the cluster has returned to a backup, delete that directory and " + groupName
                                + ".members");
            }
        } else if (isDiskAbandoned) {
            checkNewerCopy(directory, shard);
        } else if (isAheadOfControllers(groupName)) {
            checkCompaction(directory, shard);
        }
    }

    /** A member's copy continues that of the backup, and may be the only one, so it is never deleted. */
    private void checkNewerCopy(Path directory, LogShard shard)
            throws IOException, ExecutionException, InterruptedException {
        GroupMembership current = Memberships.getMembership(shard);
        GroupMembership stored = new MembershipFile(raftDirectory, current.getGroupName()).readMembership();
        boolean hasJoinedAfterBackup = Memberships.findMemberId(current, config.getAddress()) < 0
                && Memberships.findMemberId(stored, config.getAddress()) >= 0;
        if (shard.getSequencedIndex() < 0 || hasJoinedAfterBackup) {
            deleteShard(directory);
        } else if (stored.getVersion() >= current.getVersion() && !stored.equals(current)) {
            throw createRefusal(directory, "its members have changed since");
        } else {
            checkCompaction(directory, shard);
            awaitDeadlines(directory, shard);
        }
    }

    /** Other compacted entries stay retained, because restored members may have them and the store may lack them. */
    private void checkCompaction(Path directory, LogShard shard)
            throws IOException, ExecutionException, InterruptedException {
        long snapshotIndex = StoredRaftLog.readSnapshotIndex(directory);
        long compactedTs = fetchCompactedTs(shard, snapshotIndex);
        // The next cut covers the entries above the sequenced index.
        if (snapshotIndex > shard.getSequencedIndex()
                || controller.fetchManifests().get().stream()
                        .anyMatch(manifest -> manifest.getFlushedTs() < compactedTs)) {
            throw createRefusal(directory, "it is compacted beyond the backup's segments");
        }
        if (compactedTs == 0) {
            return;
        }
        for (Pin pin : controller.getStatus().get().getPinsList()) {
            if (pin.getHoldsChanges() && pin.getSnapshotTs() < compactedTs) {
                throw createRefusal(
                        directory,
                        "it is compacted beyond the changes that pin " + pin.getPinId()
                                + " holds until it is released");
            }
        }
    }

    /** The next cut covers the abandoned entries, whose records are void only after their commit deadlines. */
    private void awaitDeadlines(Path directory, LogShard shard) throws IOException, InterruptedException {
        long deadlineTs = readDeadlines(directory, shard.getSequencedIndex()).getMax();
        if (view.getLatestCut().getTs() < deadlineTs) {
            LOG.info(
                    "Waiting for timestamp {}, after which the abandoned writes in {} are void", deadlineTs, directory);
        }
        while (view.getLatestCut().getTs() < deadlineTs) {
            Thread.sleep(RETRY_INTERVAL);
        }
    }

    private static LongSummaryStatistics readDeadlines(Path directory, long afterIndex) throws IOException {
        LongSummaryStatistics deadlines = new LongSummaryStatistics();
        StoredRaftLog.readEntries(directory, entry -> {
            if (entry.index() > afterIndex) {
                deadlines.accept(ShardProvenance.parseBatch(entry.command()).getCommitDeadlineTs());
            }
        });
        return deadlines;
    }

    /** Returns the last retained cut with an entry of the shard at or below {@code snapshotIndex}, or 0. */
    private long fetchCompactedTs(LogShard shard, long snapshotIndex) throws ExecutionException, InterruptedException {
        long latestTs = view.getLatestCut().getTs();
        long compactedTs = 0;
        for (long afterTs = view.getLogTruncatedTs(); afterTs < latestTs; ) {
            ControllerClient.CutPage page = controller.readCuts(afterTs).get();
            for (Cut cut : page.cuts()) {
                for (ShardRange range : cut.getRangesList()) {
                    if (range.getShardId() == shard.getId() && range.getAfterIndex() < snapshotIndex) {
                        compactedTs = cut.getTs();
                    }
                }
            }
            afterTs = page.throughTs();
        }
        return compactedTs;
    }

    private static void deleteShard(Path directory) throws IOException {
        LOG.warn("Deleting {}, which followed the backup that the cluster has returned to", directory);
        RatisHost.deleteGroup(directory);
    }

    private static IdentityException createRefusal(Path directory, String reason) {
        return new IdentityException(
                directory + " is newer than the backup that the cluster has returned to, and " + reason
                        + ". Restore this node's --data-directory from that backup. If another member of each of its shards"
                        + " was restored, an empty directory will do");
    }

    private Optional<LogShard> findShard(String groupName) {
        return view.getLogShards().stream()
                .filter(shard -> Memberships.getMembership(shard).getGroupName().equals(groupName))
                .findFirst();
    }

    private List<String> listGroupNames() throws IOException {
        return Files.notExists(raftDirectory)
                ? List.of()
                : MoreFiles.listFiles(raftDirectory).stream()
                        .map(path -> GROUP_NAME.matcher(path.getFileName().toString()))
                        .filter(Matcher::lookingAt)
                        .map(Matcher::group)
                        .distinct()
                        .toList();
    }
}
