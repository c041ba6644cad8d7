package io.tidemark.server;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidemark.api.cluster.Role;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The caches that other roles left in a data directory. No erasure covers them, so they would keep deleted text. */
final class UnusedCaches {
    private static final Logger LOG = LoggerFactory.getLogger(UnusedCaches.class);
    private static final List<Role> CACHE_ROLES = List.of(Role.INDEXER, Role.KEYWORD_READER, Role.VECTOR_READER);
    /** Relative to a role's directory. Anything else in it is not a cache. */
    private static final Pattern PARTITION_DIRECTORY =
            Pattern.compile("(segments/)?[0-9]+|(previous-)?runs/[0-9]+-[0-9]+");

    private UnusedCaches() {}

    static void deleteCaches(Path dataDirectory, Set<Role> nodeRoles) throws IOException {
        for (Role role : CACHE_ROLES) {
            Path roleDirectory = dataDirectory.resolve(role.getWireName());
            if (nodeRoles.contains(role) || !Files.isDirectory(roleDirectory)) {
                continue;
            }
            for (Path directory : listPartitionDirectories(roleDirectory)) {
                LOG.info("Deleting {}, because this node does not run the role {}", directory, role.getWireName());
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
    }

    /** Returns none if the directory holds the data directories of other nodes, such as {@code indexer/0}. */
    private static List<Path> listPartitionDirectories(Path roleDirectory) throws IOException {
        try (Stream<Path> stream = Files.walk(roleDirectory, 2, FileVisitOption.FOLLOW_LINKS)) {
            List<Path> paths = stream.toList();
            return paths.stream().anyMatch(DataDirectory::isLockFile)
                    ? List.of()
                    : paths.stream()
                            .filter(path -> PARTITION_DIRECTORY
                                    .matcher(roleDirectory.relativize(path).toString())
                                    .matches())
                            .toList();
        }
    }
}
