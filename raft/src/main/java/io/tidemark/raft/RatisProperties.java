package io.tidemark.raft;

import io.tidemark.node.LogShardCapacity;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The settings in which a member differs from the defaults of Ratis; see {@code journal/raft.md}. */
final class RatisProperties {
    static final SizeInBytes MAX_ENTRY_SIZE = SizeInBytes.valueOf("33MB");
    static final Duration MIN_ELECTION_TIMEOUT = Duration.ofMillis(200);

    private RatisProperties() {}

    static RaftProperties createProperties(Path directory) {
        RaftProperties properties = new RaftProperties() {
            // As a string property, the path would be split at commas, and would have its variables expanded.
            @Override
            public List<File> getFiles(String name, List<File> defaultValue) {
                return name.equals(RaftServerConfigKeys.STORAGE_DIR_KEY)
                        ? List.of(directory.toAbsolutePath().toFile())
                        : super.getFiles(name, defaultValue);
            }
        };
        RaftConfigKeys.Rpc.setType(properties, new GuardedRpcType());

        // Ratis checks once a timeout, so it takes up to two to notice a failed leader; see journal/failover-gaps.md.
        Rpc.setTimeoutMin(properties, toTimeDuration(MIN_ELECTION_TIMEOUT.toMillis()));
        Rpc.setTimeoutMax(properties, toTimeDuration(300));
        // By default a leader that lost its majority stands again only after 10 s, and a 60 s pause stops the server.
        LeaderElection.setLeaderStepDownWaitTime(properties, toTimeDuration(500));
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
        // A new member may be silent for as long as one snapshot chunk or append may take.
        RaftServerConfigKeys.setStagingTimeout(properties, toTimeDuration(5000));

        // Metadata entries would double the fsync count.
        Log.setLogMetadataEnabled(properties, false);
        Log.setAppendEntriesComposeEnabled(properties, false);
        Log.setPurgeGap(properties, 1);
        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(RaftMember.LOG_SEGMENT_BYTES));
        Log.setSegmentCacheNumMax(properties, 2);
        // One entry's fsync writes all the preallocated bytes, on every member at once. A larger entry is written
        // only once, without zeros before it.
        Log.setPreallocatedSize(properties, SizeInBytes.valueOf("256KB"));
        Log.Appender.setBufferByteLimit(properties, MAX_ENTRY_SIZE);
        Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("2MB"));
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf(LogShardCapacity.WRITE_BUFFER_BYTES));
        RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf("128MB"));
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, toTimeDuration(1000));
        return properties;
    }

    private static TimeDuration toTimeDuration(long milliseconds) {
        return TimeDuration.valueOf(milliseconds, TimeUnit.MILLISECONDS);
    }
}
