package io.tidemark.reader.replica;

import com.google.common.primitives.Ints;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.integrity.LastCopies;
import io.tidemark.integrity.VerifiedStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the segment directories of partitions without a replica. They may have the last copy of a damaged object, so
 * those copies are uploaded first. Confined to the supervisor.
 */
final class UnassignedCacheCleaner {
    private static final Logger LOG = LoggerFactory.getLogger(UnassignedCacheCleaner.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    private final Path segmentDirectory;
    private final ReplicaSet replicas;
    private final ControllerClient controller;
    private final VerifiedStore store;
    private final ExecutorService executor;
    private @Nullable Future<List<Path>> releasedDirectories;
    /** Those from before the start may be of another node's disk. After a move, the new replica has verified the objects. */
    private boolean hasInheritedDirectories = true;

    UnassignedCacheCleaner(
            Path segmentDirectory,
            ReplicaSet replicas,
            ControllerClient controller,
            VerifiedStore store,
            ExecutorService executor) {
        this.segmentDirectory = segmentDirectory;
        this.replicas = replicas;
        this.controller = controller;
        this.store = store;
        this.executor = executor;
    }

    /** Returns true if no such directory remains. It waits for neither the controller nor the store. */
    boolean deleteDirectories() throws IOException {
        if (releasedDirectories != null) {
            if (!releasedDirectories.isDone()) {
                return false;
            }
            List<Path> released =
                    releasedDirectories.state() == Future.State.SUCCESS ? releasedDirectories.resultNow() : List.of();
            releasedDirectories = null;
            IOUtils.rm(released.stream().filter(this::isUnassigned).toArray(Path[]::new));
        }
        try (Stream<Path> directories = Files.list(segmentDirectory)) {
            List<Path> unassigned = directories.filter(this::isUnassigned).toList();
            hasInheritedDirectories &= !unassigned.isEmpty();
            if (!unassigned.isEmpty()) {
                boolean readsObjects = hasInheritedDirectories;
                releasedDirectories = executor.submit(() -> releaseDirectories(unassigned, readsObjects));
            }
            return unassigned.isEmpty();
        }
    }

    private boolean isUnassigned(Path directory) {
        Integer partition = Ints.tryParse(directory.getFileName().toString());
        return partition == null || !replicas.hasReplica(partition);
    }

    /** Returns those of {@code directories} that can repair nothing more. */
    private List<Path> releaseDirectories(List<Path> directories, boolean readsObjects) throws InterruptedException {
        List<Path> released = new ArrayList<>(directories);
        try {
            LastCopies.uploadLastCopies(directories, controller, store, readsObjects)
                    .forEach(file -> released.remove(file.getParent()));
        } catch (IOException | RuntimeException | Error e) {
            LOG.warn("Keeping the caches of {} unassigned partitions; retrying: {}", directories.size(), e.toString());
            released.clear();
        }
        if (released.isEmpty()) {
            Thread.sleep(RETRY_DELAY);
        }
        return released;
    }
}
