package io.tidemark.cli.recovery;

import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.PartialRepairs;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.cli.backup.StoredCheckpoint;
import io.tidemark.client.SegmentLoss;
import io.tidemark.index.segment.CorruptSegmentException;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * A segment of a running cluster's store whose rows a salvage lacks.
 *
 * @param manifest the one that the salvage has read
 * @param damagedKeys includes those of the segment's objects that the salvage could not use
 */
record OmittedSegment(PartitionManifest manifest, SegmentInfo info, Set<String> damagedKeys) {
    /**
     * Returns true if the cluster has the collection's rows of this segment again, so that the salvage would discard them.
     *
     * @param losses the cluster's current ones, which are up to 5 s newer than its checkpoint
     * @param reportedKeys those of its current {@code damaged_objects}
     */
    boolean isRepaired(Collection collection, List<SegmentLoss> losses, Set<String> reportedKeys, ObjectStore store)
            throws IOException {
        if (losses.stream()
                .anyMatch(loss -> loss.segment().equals(info.getName())
                        && loss.collections().contains(collection.getName()))) {
            return false;
        }
        // The cluster lists no collection for a superseded substitute.
        boolean wasNeeded = PartialRepairs.isSegmentNeeded(manifest, collection.getId(), info);
        boolean wasLost = DamagedSegment.listSegments(manifest).stream()
                .anyMatch(segment -> segment.info().equals(info) && segment.isLost());
        boolean isLost = losses.stream().anyMatch(loss -> loss.segment().equals(info.getName()));
        boolean hasDamageEnded = DamagedSegment.listSegments(manifest).stream()
                        .anyMatch(segment -> segment.info().equals(info))
                && SegmentObject.listObjects(manifest.getPartition(), List.of(info)).stream()
                        .noneMatch(object -> reportedKeys.contains(object.getKey()));
        return (wasNeeded && (wasLost || isLost || hasDamageEnded))
                || isReplaced(collection, store)
                || areObjectsValid(store);
    }

    private boolean isReplaced(Collection collection, ObjectStore store) throws IOException {
        return StoredCheckpoint.findNewest(store, _ -> true)
                .map(newest -> newest.content().getManifests(manifest.getPartition()))
                .filter(newest -> newest.getVersion() > manifest.getVersion()
                        && !PartialRepairs.listRecoverySegments(newest, collection.getId())
                                .contains(info))
                .isPresent();
    }

    private boolean areObjectsValid(ObjectStore store) throws IOException {
        try {
            for (SegmentObject object : SegmentObject.listObjects(manifest.getPartition(), List.of(info))) {
                if (damagedKeys.contains(object.getKey())) {
                    store.verifyObject(
                            object.getKey(),
                            (key, content) ->
                                    SegmentFiles.verifyContent(Path.of(key), content, object.file(), _ -> {}));
                }
            }
            return true;
        } catch (NoSuchFileException | CorruptSegmentException _) {
            return false;
        }
    }
}
