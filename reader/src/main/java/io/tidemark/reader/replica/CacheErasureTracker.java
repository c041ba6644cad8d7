package io.tidemark.reader.replica;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ErasurePlans;
import io.tidemark.api.cluster.PartialRepairs;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.SegmentFiles;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the reader's {@code cleaned_ts}. Once every replica has installed the manifest of a cut, it lists the files that no
 * manifest names, runs included, and then waits until those are gone. It deletes nothing itself, so it also holds back an
 * erasure for a file that a failed deletion left. Only one thread may call {@link #run}.
 */
final class CacheErasureTracker implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(CacheErasureTracker.class);

    private final Path directory;
    private final ClusterView view;
    private final ReplicaSet replicas;
    private final Supplier<BitSet> assignedPartitions;
    private final Map<Replica, PartitionManifest> pendingManifests = new HashMap<>();
    private Set<Replica> checkedReplicas = Set.of();
    /** Null until all manifests are installed. */
    private @Nullable List<Path> pendingFiles;
    /** The cut that is being checked, if it is above {@link #cleanedTs}. */
    private long checkedTs;

    private volatile long cleanedTs;

    CacheErasureTracker(Path directory, ClusterView view, ReplicaSet replicas, Supplier<BitSet> assignedPartitions) {
        this.directory = directory;
        this.view = view;
        this.replicas = replicas;
        this.assignedPartitions = assignedPartitions;
    }

    long getCleanedTs() {
        return cleanedTs;
    }

    @Override
    public void run() {
        if ((checkedTs == cleanedTs || hasNewReplica()) && !startCheck()) {
            return;
        }
        // The view's manifest of an unassigned partition is not current, so that replica must be closed.
        BitSet assigned = assignedPartitions.get();
        pendingManifests.keySet().retainAll(Set.copyOf(replicas.getReplicas()));
        pendingManifests
                .entrySet()
                .removeIf(entry -> assigned.get(entry.getKey().getPartition())
                        && entry.getKey().hasInstalled(entry.getValue()));
        if (!pendingManifests.isEmpty()) {
            return;
        }
        try {
            List<Path> files = pendingFiles == null ? listUnreferencedFiles() : pendingFiles;
            files.removeIf(Files::notExists);
            pendingFiles = files.isEmpty() ? null : files;
            if (files.isEmpty() && !hasNewReplica()) {
                cleanedTs = checkedTs;
                checkedReplicas = Set.of();
            }
        } catch (IOException e) {
            LOG.warn("Cannot list {} for an erasure; retrying: {}", directory, e.toString());
        }
    }

    /** A new replica invalidates the check: it keeps cached segments that were unreferenced, and moves previous runs. */
    private boolean hasNewReplica() {
        return !checkedReplicas.containsAll(replicas.getReplicas());
    }

    private boolean startCheck() {
        long latestTs = view.getLatestCut().getTs();
        if (!ErasurePlans.isCleanupDue(view.getErasurePlan(), cleanedTs, latestTs)) {
            return false;
        }
        checkedTs = latestTs;
        checkedReplicas = Set.copyOf(replicas.getReplicas());
        pendingFiles = null;
        checkedReplicas.forEach(replica -> pendingManifests.put(replica, view.getManifest(replica.getPartition())));
        return true;
    }

    private List<Path> listUnreferencedFiles() throws IOException {
        Set<String> referencedNames = new HashSet<>(Set.of(DeltaCheckpoint.FILE_NAME));
        for (Replica replica : replicas.getReplicas()) {
            for (SegmentInfo segment : PartialRepairs.listAllSegments(view.getManifest(replica.getPartition()))) {
                segment.getFilesList().forEach(file -> referencedNames.add(SegmentFiles.getFileName(segment, file)));
            }
        }
        List<Path> files = new ArrayList<>();
        Files.walkFileTree(
                directory, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
                    @Override
                    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                        if (!referencedNames.contains(file.getFileName().toString())) {
                            files.add(file);
                        }
                        return FileVisitResult.CONTINUE;
                    }

                    @Override
                    public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                        return failure instanceof NoSuchFileException
                                ? FileVisitResult.CONTINUE
                                : super.visitFileFailed(file, failure);
                    }
                });
        return files;
    }
}
