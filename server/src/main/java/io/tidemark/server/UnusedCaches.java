package io.tidemark.server;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.integrity.LastCopies;
import io.tidemark.integrity.VerifiedStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The caches in a data directory of roles that its node does not run. They may have the last copy of an object, so they are
 * deleted only as {@link LastCopies} allows. Until then, the node's heartbeats make erasures wait for their replaced files.
 */
final class UnusedCaches {
    private static final Logger LOG = LoggerFactory.getLogger(UnusedCaches.class);
    private static final List<Role> CACHE_ROLES = List.of(Role.INDEXER, Role.KEYWORD_READER, Role.VECTOR_READER);
    /** Relative to a role's directory. Anything else in it is not a cache. */
    private static final Pattern PARTITION_DIRECTORY =
            Pattern.compile("(segments/)?[0-9]+|(previous-)?runs/[0-9]+-[0-9]+");

    private static final String CLEANED_TS_KEY = "unused-caches";
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

    private final ControllerClient controller;
    private final List<Path> directories = new ArrayList<>();
    private volatile boolean hasFiles;
    private volatile long cleanedTs;

    UnusedCaches(Path dataDirectory, Set<Role> nodeRoles, ControllerClient controller) throws IOException {
        this.controller = controller;
        for (Role role : CACHE_ROLES) {
            Path roleDirectory = dataDirectory.resolve(role.getWireName());
            if (!nodeRoles.contains(role) && Files.isDirectory(roleDirectory)) {
                directories.addAll(listPartitionDirectories(roleDirectory));
            }
        }
        hasFiles = !directories.isEmpty();
    }

    void fillReport(NodeReport.Builder report) {
        if (hasFiles) {
            report.putCleanedTs(CLEANED_TS_KEY, cleanedTs);
        }
    }

    /**
     * Blocks until no cache remains.
     *
     * @param store null on a node without access to the store, which waits until merges have replaced the segments
     */
    void deleteCaches(@Nullable VerifiedStore store) {
        while (!tryDeleteCaches(store)) {
            Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
        }
    }

    /** Returns false if files remain. Only one thread at a time may call it. */
    @CanIgnoreReturnValue
    boolean tryDeleteCaches(@Nullable VerifiedStore store) {
        if (!hasFiles) {
            return true;
        }
        // In this order, the manifests are at least as new as the timestamp.
        long ts = controller.getView().getLatestCut().getTs();
        try {
            Set<Path> requiredFiles =
                    LastCopies.uploadLastCopies(directories, controller, store, /* readsObjects= */ true);
            for (Path directory : List.copyOf(directories)) {
                deleteFiles(directory, requiredFiles);
            }
            cleanedTs = ts;
            hasFiles = !directories.isEmpty();
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("Cannot delete the caches of other roles; retrying: {}", e.toString());
        }
        return !hasFiles;
    }

    private void deleteFiles(Path directory, Set<Path> requiredFiles) throws IOException {
        if (requiredFiles.stream().anyMatch(file -> file.startsWith(directory))) {
            for (Path file : MoreFiles.listFiles(directory)) {
                if (!requiredFiles.contains(file)) {
                    MoreFiles.deleteRecursively(file, RecursiveDeleteOption.ALLOW_INSECURE);
                }
            }
            return;
        }
        if (Files.exists(directory, LinkOption.NOFOLLOW_LINKS)) {
            LOG.info("Deleting {}, because this node does not run its role", directory);
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        directories.remove(directory);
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
