package io.tidemark.server.identity;

import com.google.common.collect.Maps;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.Memberships;
import io.tidemark.api.proto.LogShard;
import io.tidemark.raft.StoredRaftLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Finds log shards that are newer than the controllers' state. A compaction is no write, so {@link LastWriteFile} misses it. */
final class ShardComparison {
    private ShardComparison() {}

    /** Returns the directory of a shard that {@code view} lacks, or that is compacted beyond what {@code view} has released. */
    static @Nullable Path findNewerShard(Path dataDirectory, ClusterView view) throws IOException {
        Map<String, LogShard> shardsByName = Maps.uniqueIndex(
                view.getLogShards(), shard -> Memberships.getMembership(shard).getGroupName());
        for (Path directory : StoredIdentity.listShardDirectories(dataDirectory)) {
            LogShard shard = shardsByName.get(directory.getFileName().toString());
            long compactedIndex = StoredRaftLog.readSnapshotIndex(directory);
            if (shard == null
                    ? compactedIndex >= 0 || hasCommand(directory)
                    : compactedIndex > shard.getTruncatedIndex()) {
                return directory;
            }
        }
        return null;
    }

    private static boolean hasCommand(Path directory) throws IOException {
        AtomicBoolean hasCommand = new AtomicBoolean();
        StoredRaftLog.readCommands(directory, _ -> hasCommand.set(true));
        return hasCommand.get();
    }
}
