package io.tidemark.controller.membership;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Chooses the members of new log shards. */
public final class LogShardPlanner {
    private static final int REPLICATED_MEMBER_COUNT = 3;

    private LogShardPlanner() {}

    /**
     * Returns 1 only for a cluster that is configured with one controller and one log node, as by {@code tidemark dev}.
     * The controller's disk is then a single point of failure already.
     */
    static int computeMemberCount(int controllerCount, int initialLogNodeCount) {
        return controllerCount == 1 && initialLogNodeCount == 1 ? 1 : REPLICATED_MEMBER_COUNT;
    }

    /**
     * Returns the shards that {@code existingShards} lacks to reach {@code shardCount}, as far as there are nodes
     * with memory for them. They have {@code initialMemberCount} members only if no existing shard is replicated. Members are in distinct zones where possible, and then on the nodes with the fewest shards.
     */
    public static List<LogShard> planShards(
            List<NodeInfo> nodes, List<LogShard> existingShards, int shardCount, int initialMemberCount) {
        int memberCount = existingShards.stream().anyMatch(shard -> shard.getMembersCount() > 1)
                ? REPLICATED_MEMBER_COUNT
                : initialMemberCount;
        Multiset<String> memberAddresses = HashMultiset.create();
        existingShards.forEach(shard -> memberAddresses.addAll(shard.getMembersList()));
        List<LogShard> shards = new ArrayList<>();
        for (int shardId = existingShards.size(); shardId < shardCount; shardId++) {
            List<NodeInfo> candidates = new ArrayList<>(nodes);
            Collections.rotate(candidates, -shardId);
            candidates.removeIf(node -> node.getMaxLogShardCount() > 0
                    && memberAddresses.count(node.getAddress()) >= node.getMaxLogShardCount());
            if (candidates.size() < memberCount) {
                break;
            }
            List<String> zones = new ArrayList<>();
            LogShard.Builder shard =
                    LogShard.newBuilder().setId(shardId).setSequencedIndex(-1).setTruncatedIndex(-1);
            while (zones.size() < memberCount) {
                NodeInfo member = Collections.min(
                        candidates,
                        Comparator.<NodeInfo>comparingInt(node -> Collections.frequency(zones, node.getZone()))
                                .thenComparingInt(node -> memberAddresses.count(node.getAddress())));
                candidates.remove(member);
                zones.add(member.getZone());
                memberAddresses.add(member.getAddress());
                shard.addMembers(member.getAddress());
            }
            shards.add(shard.build());
        }
        return shards;
    }
}
