package io.tidemark.controller.leader;

import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Chooses the members of the log shards, once, when the cluster first has enough log nodes. */
final class LogShardPlanner {
    private static final int MEMBER_COUNT = 3;

    private LogShardPlanner() {}

    /** Returns an empty list if there are too few nodes. Members are in distinct zones where possible. */
    static List<LogShard> planShards(List<NodeInfo> nodes, int shardCount) {
        if (nodes.size() < MEMBER_COUNT) {
            return List.of();
        }
        Map<NodeInfo, Integer> shardCounts = new HashMap<>();
        List<LogShard> shards = new ArrayList<>();
        for (int shardId = 0; shardId < shardCount; shardId++) {
            List<NodeInfo> candidates = new ArrayList<>(nodes);
            Collections.rotate(candidates, -shardId);
            List<String> zones = new ArrayList<>();
            LogShard.Builder shard =
                    LogShard.newBuilder().setId(shardId).setSequencedIndex(-1).setTruncatedIndex(-1);
            while (zones.size() < MEMBER_COUNT) {
                NodeInfo member = Collections.min(
                        candidates,
                        Comparator.<NodeInfo>comparingInt(node -> Collections.frequency(zones, node.getZone()))
                                .thenComparingInt(node -> shardCounts.getOrDefault(node, 0)));
                candidates.remove(member);
                zones.add(member.getZone());
                shardCounts.merge(member, 1, Integer::sum);
                shard.addMembers(member.getAddress());
            }
            shards.add(shard.build());
        }
        return shards;
    }
}
