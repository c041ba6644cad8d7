package io.tidemark.server.identity;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import io.tidemark.api.cluster.Assignments;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.Epochs;
import io.tidemark.api.cluster.ManifestOrder;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.TimestampRange;
import io.tidemark.index.segment.CorruptSegmentException;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.integrity.ControllerCalls;
import io.tidemark.node.NodeConfig;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out whether an object store is newer or older than the controllers' state. */
final class StoreComparison {
    static final String ROLLBACK_ADVICE = "Stop the cluster, and give them their current disks. If those are lost,"
            + " see \"All controllers are lost\" in docs/runbooks.md";

    private static final Logger LOG = LoggerFactory.getLogger(StoreComparison.class);
    private static final int MAX_SAMPLED_FILE_COUNT = 8;
    private static final int MAX_READ_ATTEMPT_COUNT = 3;
    private static final Duration READ_RETRY_DELAY = Duration.ofMillis(200);

    private final NodeConfig config;
    private final ControllerClient controller;
    private final ClusterView view;

    StoreComparison(NodeConfig config, ControllerClient controller) {
        this.config = config;
        this.controller = controller;
        this.view = controller.getView();
    }

    /** To controllers on old copies of their disks, every later segment is an orphan, and merges have deleted the earlier ones. */
    boolean isAhead(ObjectStore store) throws IOException, ExecutionException, InterruptedException {
        for (String key : Checkpoints.listKeys(store).reversed()) {
            try {
                Checkpoint checkpoint = Checkpoints.readCheckpoint(store, key);
                if (checkpoint != null) {
                    return isAhead(checkpoint);
                }
            } catch (IOException failure) {
                if (!isUnreadable(store, key)) {
                    throw new IOException("Cannot read object " + key + ": " + failure, failure);
                }
                LOG.warn("Object {} is unreadable, so only its timestamp is compared: {}", key, failure.toString());
                if (isKeyAhead(key)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns true if reads of the object keep failing between successful reads of the marker, which an outage does not explain. */
    private static boolean isUnreadable(ObjectStore store, String key) throws IOException, InterruptedException {
        List<StoreMarker> markers = StoreMarker.listMarkers(store);
        for (int attempt = 0; attempt < MAX_READ_ATTEMPT_COUNT; attempt++) {
            Thread.sleep(READ_RETRY_DELAY);
            if (markers.isEmpty() || !markers.getFirst().existsIn(store)) {
                return false;
            }
            try {
                store.readObject(key);
                return false;
            } catch (NoSuchFileException _) {
                return false;
            } catch (IOException failure) {
                LOG.debug("Cannot read object {}", key, failure);
            }
        }
        return true;
    }

    /** A checkpoint's key is the timestamp of a cut. */
    private boolean isKeyAhead(String key) throws IOException, ExecutionException, InterruptedException {
        controller.requestFreshCut().get();
        for (TimestampRange skip : view.getEpochHistory().getSkipsList()) {
            if (Checkpoints.formatKey(skip.getAfterTs()).compareTo(key) < 0
                    && key.compareTo(Checkpoints.formatKey(skip.getBeforeTs())) < 0) {
                throw new IOException(
                        "Object " + key + " is unreadable, and the controllers have skipped its timestamp."
                                + " If they run on their current disks, delete it");
            }
        }
        return key.compareTo(Checkpoints.formatKey(view.getLatestCut().getTs())) > 0;
    }

    private boolean isAhead(Checkpoint backup) throws ExecutionException, InterruptedException {
        // In this order, the view includes everything that an indexer had seen when it wrote the backup.
        controller.requestFreshCut().get();
        return backup.getManifestsCount() > view.getPartitionCount()
                || Epochs.lacksPosition(view.getEpochHistory(), backup.getLastWrite())
                || listManifests().stream()
                        .filter(known -> known.getPartition() < backup.getManifestsCount())
                        .anyMatch(known -> ManifestOrder.isNewer(backup.getManifests(known.getPartition()), known));
    }

    String describeRollback() {
        return "--object-store " + config.objectStore() + " has newer manifests than the controllers, or has seen"
                + " later writes, so they run on old copies of their disks. " + ROLLBACK_ADVICE;
    }

    /** Returns the keys of the objects that are absent or have another size, and are not recorded as damaged. */
    List<String> listMissingKeys(ObjectStore store) throws IOException {
        // In this order: the objects of a manifest were uploaded before it was committed.
        Map<String, Long> expectedSizes = fetchIntactSizes();
        Map<String, Long> storedSizes = store.listObjectSizes("");
        // A merge may have replaced objects during the listing.
        Set<String> remainingKeys = fetchIntactSizes().keySet();
        return Sets.difference(expectedSizes.entrySet(), storedSizes.entrySet()).stream()
                .map(Map.Entry::getKey)
                .filter(remainingKeys::contains)
                .toList();
    }

    boolean canRebuildFromLog(List<String> keys) throws IOException {
        Set<String> remainingKeys = new HashSet<>(keys);
        for (PartitionManifest manifest : ControllerCalls.awaitResult(controller.fetchManifests())) {
            // Patches from before an accepted loss cannot be replayed, and the log has no bulk-loaded row.
            long oldestTs = Longs.max(view.getLogTruncatedTs(), manifest.getLossTs(), manifest.getLoadTs());
            List<SegmentInfo> segments = manifest.getSegmentsList().stream()
                    .filter(segment -> segment.getAfterTs() >= oldestTs)
                    .toList();
            SegmentObject.listObjects(manifest.getPartition(), segments)
                    .forEach(object -> remainingKeys.remove(object.getKey()));
        }
        return remainingKeys.isEmpty();
    }

    /** A repair that was in flight may have written a damaged object to any location, so those do not count. */
    boolean hasIntactObject(ObjectStore store) throws IOException {
        return !Collections.disjoint(
                fetchIntactSizes().entrySet(), store.listObjectSizes("").entrySet());
    }

    /** Returns, by key, the sizes of all partitions' objects that are not recorded as damaged. */
    private Map<String, Long> fetchIntactSizes() throws IOException {
        Map<String, Long> sizesByKey = new HashMap<>();
        for (PartitionManifest manifest : ControllerCalls.awaitResult(controller.fetchManifests())) {
            SegmentObject.listObjects(manifest)
                    .forEach(object ->
                            sizesByKey.put(object.getKey(), object.file().getSizeBytes()));
            DamagedSegment.listDamagedObjects(manifest).forEach(object -> sizesByKey.remove(object.getKey()));
        }
        return sizesByKey;
    }

    /** Returns the manifests of the partitions that this node uses. */
    List<PartitionManifest> listManifests() {
        BitSet partitions = new BitSet();
        partitions.set(0, config.roles().contains(Role.INDEXER) ? view.getPartitionCount() : 0);
        config.roles().forEach(role -> partitions.or(Assignments.getPartitions(view, config.name(), role)));
        return partitions.stream().mapToObj(view::getManifest).toList();
    }

    /** Returns the rows files by key. They have commit timestamps, so no other cluster writes the same bytes. */
    Map<String, SegmentFile> listReferencedFiles() {
        Map<String, SegmentFile> files = new HashMap<>();
        for (PartitionManifest manifest : listManifests()) {
            for (SegmentInfo segment : manifest.getSegmentsList()) {
                SegmentFiles.listRequiredFiles(segment, List.of())
                        .forEach(file -> files.put(SegmentFiles.getFileName(segment, file), file));
            }
        }
        return files;
    }

    /** Keys alone prove nothing, because all clusters number their segments alike. */
    static boolean hasReferencedFile(ObjectStore store, List<String> keys, Map<String, SegmentFile> referencedFiles)
            throws IOException {
        List<Map.Entry<String, SegmentFile>> samples =
                Maps.filterKeys(referencedFiles, Set.copyOf(keys)::contains).entrySet().stream()
                        .sorted(Comparator.comparingLong(
                                entry -> entry.getValue().getSizeBytes()))
                        .limit(MAX_SAMPLED_FILE_COUNT)
                        .toList();
        for (Map.Entry<String, SegmentFile> sample : samples) {
            try {
                store.verifyObject(
                        sample.getKey(),
                        (key, content) ->
                                SegmentFiles.verifyContent(Path.of(key), content, sample.getValue(), _ -> {}));
                return true;
            } catch (CorruptSegmentException mismatch) {
                LOG.debug("Object {} differs from the manifest", sample.getKey(), mismatch);
            }
        }
        return false;
    }
}
