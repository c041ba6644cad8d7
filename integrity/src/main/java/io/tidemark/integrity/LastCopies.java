package io.tidemark.integrity;

import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.PartitionManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
                            && (store == null || !tryEnsureStored(store, manifest, object, directory, readsObjects))) {
                        requiredFiles.add(file);
                    }
                }
            }
        }
        return requiredFiles;
    }

    private static boolean tryEnsureStored(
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
                store.uploadCopy(object, directory);
            }
            return true;
        } catch (IOException e) {
            LOG.warn("Keeping the cached copy of object {}, which the store may lack: {}", key, e.toString());
            return false;
        }
    }
}
