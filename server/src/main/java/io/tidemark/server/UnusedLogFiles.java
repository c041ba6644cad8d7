package io.tidemark.server;

import io.tidemark.api.cluster.Role;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Log shards on a node without the log role. No erasure covers them, and they cannot be deleted like a cache, because they may be
 * the last copy of acknowledged writes. So the node refuses the directory.
 */
final class UnusedLogFiles {
    private UnusedLogFiles() {}

    static void checkAbsent(Path dataDirectory, Set<Role> nodeRoles) throws IOException {
        Path raftDirectory = dataDirectory.resolve("raft");
        if (nodeRoles.contains(Role.LOG) || !Files.isDirectory(raftDirectory)) {
            return;
        }
        try (DirectoryStream<Path> shardDirectories = Files.newDirectoryStream(raftDirectory, "log-[0-9]*")) {
            for (Path shardDirectory : shardDirectories) {
                if (hasSegmentFile(shardDirectory)) {
                    throw new IOException(shardDirectory + " holds a log shard, but --roles lacks log. Give this"
                            + " --data-directory back to its log node. If `tidemark status` shows all Raft groups healthy"
                            + " without it, delete " + raftDirectory + "/log-* instead");
                }
            }
        }
    }

    private static boolean hasSegmentFile(Path shardDirectory) throws IOException {
        try (Stream<Path> paths = Files.walk(shardDirectory, FileVisitOption.FOLLOW_LINKS)) {
            return paths.anyMatch(path -> path.getFileName().toString().startsWith("log_"));
        }
    }
}
