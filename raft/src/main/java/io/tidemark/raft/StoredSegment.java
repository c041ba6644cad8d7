package io.tidemark.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;

/**
 * A log segment file, as its name describes it. All its entries have one term.
 *
 * @param endIndex {@link Long#MAX_VALUE} for the open segment
 */
record StoredSegment(Path path, long startIndex, long endIndex) {
    static final Pattern NAME = Pattern.compile("log_(inprogress_|\\d+-)\\d+");

    static StoredSegment parsePath(Path path) {
        String[] parts = path.getFileName().toString().split("[_-]", -1);
        return parts[1].equals("inprogress")
                ? new StoredSegment(path, Long.parseLong(parts[2]), Long.MAX_VALUE)
                : new StoredSegment(path, Long.parseLong(parts[1]), Long.parseLong(parts[2]));
    }

    boolean isOpen() {
        return endIndex == Long.MAX_VALUE;
    }

    /** Returns the path that the file has until it is closed. */
    Path getOpenPath() {
        return path.resolveSibling("log_inprogress_" + startIndex);
    }

    void readEntries(Consumer<LogEntryProto> consumer) throws IOException {
        // matchLogSegment deletes an empty open segment, and returns null.
        if (Files.size(path) > 0) {
            LogSegment.readSegmentFile(
                    path.toFile(),
                    LogSegmentPath.matchLogSegment(path).getStartEnd(),
                    RatisProperties.MAX_ENTRY_SIZE,
                    CorruptionPolicy.EXCEPTION,
                    null,
                    consumer);
        }
    }
}
