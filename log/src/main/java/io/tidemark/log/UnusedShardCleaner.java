package io.tidemark.log;

import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.proto.GroupMembership;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.raft.RaftHost;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Erases the files of shards that this node's address was never a member of, as on a disk that it took over. After a mistyped
 * address they may be the last copy, so they stay, and delay erasures, until nothing can need them. Only one thread may call
 * {@link #cleanShard}.
 */
final class UnusedShardCleaner {
    private static final Logger LOGGER = LoggerFactory.getLogger(UnusedShardCleaner.class);

    private final String address;
    private final RaftHost raftHost;
    private final ControllerClient controller;
    private final Set<Integer> checkedShardIds = new HashSet<>();
    /** By shard id: the sequenced index when the files were found. They have no later acknowledged write. */
    private final Map<Integer, Long> foundIndexes = new ConcurrentHashMap<>();

    UnusedShardCleaner(String address, RaftHost raftHost, ControllerClient controller) {
        this.address = address;
        this.raftHost = raftHost;
        this.controller = controller;
    }

    void cleanShard(LogShard shard) throws IOException {
        GroupMembership membership = Memberships.getMembership(shard);
        String groupName = membership.getGroupName();
        if (Memberships.findMemberId(membership, address) >= 0) {
            foundIndexes.remove(shard.getId());
            return;
        }
        if (!checkedShardIds.contains(shard.getId()) && raftHost.hasLogFiles(groupName)) {
            LOGGER.warn(
                    "{} has files of {}, whose members are {}. They are deleted once their records have expired and all"
                            + " members are live",
                    address,
                    groupName,
                    shard.getMembersList());
            foundIndexes.put(shard.getId(), shard.getSequencedIndex());
        }
        checkedShardIds.add(shard.getId());
        if (shard.getTruncatedIndex() >= foundIndexes.getOrDefault(shard.getId(), Long.MAX_VALUE)
                && areAllMembersLive(membership)) {
            LOGGER.info("Deleting the unused files of {}", groupName);
            raftHost.deleteFiles(groupName);
            foundIndexes.remove(shard.getId());
        }
    }

    private boolean areAllMembersLive(GroupMembership membership) {
        return controller.getStatus().join().getRaftGroupsList().stream()
                .filter(group -> group.getMembership().equals(membership))
                .anyMatch(group -> group.getLiveAddressesList()
                        .containsAll(Memberships.listAddresses(membership, Memberships.ACTIVE)));
    }

    void fillReport(NodeReport.Builder report) {
        foundIndexes.keySet().forEach(shardId -> report.putErasedLogIndexes(shardId, -1));
    }
}
