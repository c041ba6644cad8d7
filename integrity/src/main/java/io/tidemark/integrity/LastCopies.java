package io.tidemark.integrity;

import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.PartitionManifest;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Precedes the deletion of a cache that its node does not use. The store may have lost an object that no inventory has
 * reported yet, so a copy of a current object may go only once the store has that object, without a damage record.
 */
public final class LastCopies {
    private static final Logger LOG = LoggerFactory.getLogger(LastCopies.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private LastCopies() {}

    /**
     * Uploads the copies that the store needs, and returns the files that must stay.
     *
     * @param directories segment directories, each named by its partition
     * @param store null on a node without access to the store, which keeps all copies of current objects
     * @param readsObjects whether to verify the content of the store's objects, and not only their sizes
     */
    public static Set<Path> uploadLastCopies(
            List<Path> directories, ControllerClient controller, @Nullable VerifiedStore store, boolean readsObjects)
            throws IOException {
        Set<Path> requiredFiles = new HashSet<>();
        for (PartitionManifest manifest : ControllerCalls.awaitResult(controller.fetchManifests())) {
            for (Path directory : directories) {
                if (!directory.endsWith(Integer.toString(manifest.getPartition()))) {
                    continue;
                }
                for (SegmentObject object : SegmentObject.listObjects(manifest)) {
                    Path file = directory.resolve(object.getKey());
                    if (Files.exists(file)
                            && (store == null
                                    || !tryEnsureStored(
                                            controller, store, manifest, object, directory, readsObjects))) {
                        requiredFiles.add(file);
                    }
                }
            }
        }
        return requiredFiles;
    }

    private static boolean tryEnsureStored(
            ControllerClient controller,
            VerifiedStore store,
            PartitionManifest manifest,
            SegmentObject object,
            Path directory,
            boolean readsObjects) {
        String key = object.getKey();
        try {
            if (DamagedSegment.listDamagedObjects(manifest).contains(object)
                    || store.getObjectStore().listObjectSizes(key).getOrDefault(key, -1L)
                            != object.file().getSizeBytes()
                    || (readsObjects && !store.isObjectValid(object))) {
                uploadIfCurrent(controller, store, manifest, object, directory);
            }
            return true;
        } catch (IOException e) {
            LOG.warn("Keeping the cached copy of object {}, which the store may lack: {}", key, e.toString());
            return false;
        }
    }

    /** Garbage collection deletes the objects of a segment that has left {@code manifest}, and an erasure relies on that. */
    private static void uploadIfCurrent(
            ControllerClient controller,
            VerifiedStore store,
            PartitionManifest manifest,
            SegmentObject object,
            Path directory)
            throws IOException {
        if (isReplaced(controller, manifest, object)) {
            return;
        }
        try {
            store.uploadCopy(object, directory);
        } finally {
            deleteIfReplaced(controller, store, manifest, object);
        }
    }

    /** Retries until it succeeds, because no later pass would look at the object. The copy holds back erasures meanwhile. */
    private static void deleteIfReplaced(
            ControllerClient controller, VerifiedStore store, PartitionManifest manifest, SegmentObject object)
            throws InterruptedIOException {
        while (true) {
            try {
                if (isReplaced(controller, manifest, object)) {
                    store.getObjectStore().deleteObjects(List.of(object.getKey()));
                }
                return;
            } catch (IOException e) {
                LOG.warn("Cannot complete the upload of object {}; retrying: {}", object.getKey(), e.toString());
            }
            try {
                Thread.sleep(RETRY_DELAY);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("Interrupted after the upload of object " + object.getKey());
            }
        }
    }

    /** Only a later version counts, because a deposed leader can return one from before the object's segment. */
    private static boolean isReplaced(ControllerClient controller, PartitionManifest manifest, SegmentObject object)
            throws IOException {
        return ControllerCalls.awaitResult(controller.fetchManifests()).stream()
                .anyMatch(current -> current.getPartition() == manifest.getPartition()
                        && current.getVersion() > manifest.getVersion()
                        && !SegmentObject.listObjects(current).contains(object));
    }
}
