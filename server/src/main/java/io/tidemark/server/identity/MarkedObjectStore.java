package io.tidemark.server.identity;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.ObjectStoreBinding;
import io.tidemark.node.NodeConfig;
import io.tidemark.storage.BackupMarker;
import io.tidemark.storage.DeletionFence;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StoreInstance;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes a store, and lets a node report on it, only while it has the cluster's current marker: a volume can be unmounted
 * or replaced under a running node, and the store can move. See {@code journal/bugs/new-reader-accepts-stale-copy.md}.
 */
final class MarkedObjectStore implements ObjectStore {
    private static final Logger LOG = LoggerFactory.getLogger(MarkedObjectStore.class);

    private final ObjectStore delegate;
    private final CompletableFuture<StoreMarker> verifiedMarker;
    private final NodeConfig config;
    private final ClusterView view;
    private final StoreComparison comparison;
    private final @Nullable Object verifiedLocationKey;
    private volatile @Nullable StoreMarker lastSeenMarker;

    /** @param verifiedMarker completes once the location has proved to be the cluster's store */
    MarkedObjectStore(
            ObjectStore delegate,
            CompletableFuture<StoreMarker> verifiedMarker,
            NodeConfig config,
            ControllerClient controller)
            throws IOException {
        this.delegate = delegate;
        this.verifiedMarker = verifiedMarker;
        this.config = config;
        this.view = controller.getView();
        this.comparison = new StoreComparison(config, controller);
        this.verifiedLocationKey = readLocationKey(config.objectStore());
    }

    @Override
    public void putObjects(Map<String, Path> sourceByKey) throws IOException {
        checkMarker();
        delegate.putObjects(sourceByKey);
        // No manifest may name objects that were written to a bare mount point.
        checkMarker();
    }

    @Override
    public void putVerifiedObjects(Map<String, Path> sourceByKey, ContentVerifier verifier) throws IOException {
        checkMarker();
        delegate.putVerifiedObjects(sourceByKey, verifier);
        checkMarker();
    }

    @Override
    public void deleteObjects(List<String> keys) throws IOException {
        checkMarker();
        delegate.deleteObjects(keys);
    }

    @Override
    public DeletionFence openDeletionFence() throws IOException {
        checkMarker();
        DeletionFence fence = delegate.openDeletionFence();
        return new DeletionFence() {
            @Override
            public void deleteObjects(List<String> keys) throws IOException {
                checkMarker();
                fence.deleteObjects(keys);
            }

            @Override
            public void close() throws IOException {
                fence.close();
            }
        };
    }

    @Override
    public void abortUploads(Predicate<String> isKeyAbandoned) throws IOException {
        checkMarker();
        delegate.abortUploads(isKeyAbandoned);
    }

    @Override
    public boolean canBreakHardLink(String key) throws IOException {
        return delegate.canBreakHardLink(key);
    }

    @Override
    public void breakHardLink(String key, ContentVerifier verifier) throws IOException {
        checkMarker();
        delegate.breakHardLink(key, verifier);
    }

    /** An indexer has made its location the recorded one, so it got any later marker as another path to the same store. */
    @Override
    public StoreInstance identifyInstance() throws IOException {
        ObjectStoreBinding binding = checkMarker();
        return new StoreInstance(
                binding.getId(),
                !StoreLocations.isBound(config, binding) && !config.roles().contains(Role.INDEXER));
    }

    @CanIgnoreReturnValue
    private ObjectStoreBinding checkMarker() throws IOException {
        if (verifiedMarker.state() != Future.State.SUCCESS) {
            throw new IOException("The owner of --object-store " + config.objectStore() + " is not verified yet");
        }
        Object locationKey = readLocationKey(config.objectStore());
        if (locationKey != null && !locationKey.toString().equals(delegate.readDirectoryId())) {
            // The delegate has resolved its symbolic links, and the directory that it uses keeps the marker.
            throw new IOException("--object-store " + config.objectStore()
                    + " has led to another directory since this node started; restart the node");
        }
        ObjectStoreBinding binding = view.getObjectStore();
        StoreMarker marker = new StoreMarker(verifiedMarker.resultNow().clusterId(), binding.getId());
        if (marker.existsIn(delegate)) {
            lastSeenMarker = marker;
        } else if (marker.equals(lastSeenMarker) || StoreLocations.isBound(config, binding)) {
            restoreMarker(marker);
        } else {
            throw new IOException("The object store has moved from " + config.objectStore() + " to "
                    + StoreLocations.describeLocation(binding) + "; restart this node with the new --object-store");
        }
        return binding;
    }

    private NoSuchFileException confirmAbsence(NoSuchFileException absence) throws IOException {
        ObjectStoreBinding binding = view.getObjectStore();
        if (binding.getId() != 0 && !StoreLocations.isBound(config, binding)) {
            checkMarker();
        }
        return absence;
    }

    /** The bucket or directory that was verified at the start has only lost objects, which repair can write again. */
    private synchronized void restoreMarker(StoreMarker marker) throws IOException {
        List<StoreMarker> markers = StoreMarker.listMarkers(delegate);
        if (markers.contains(marker)) {
            return;
        }
        if (!BackupMarker.listClusterIds(delegate).isEmpty()) {
            throw new IOException(
                    "--object-store " + config.objectStore() + " is now a backup; mount the cluster's store");
        }
        if (!markers.stream().allMatch(other -> other.clusterId().equals(marker.clusterId()))
                || !isVerifiedLocation()) {
            throw new IOException("--object-store " + config.objectStore() + " has the markers "
                    + markers.stream().map(StoreMarker::getKey).toList() + " instead of " + marker.getKey()
                    + "; mount or restore the store of cluster " + marker.clusterId()
                    + ". If the store is lost and this location replaces it, create an empty object named "
                    + marker.getKey() + " there");
        }
        LOG.warn("Object {} was deleted from {}; writing it again", marker.getKey(), config.objectStore());
        marker.writeTo(delegate, config.dataDirectory());
    }

    /** A replacement bucket has the same name, so only its content identifies a bucket. */
    private boolean isVerifiedLocation() throws IOException {
        return verifiedLocationKey == null
                ? comparison.hasIntactObject(delegate)
                : verifiedLocationKey.equals(readLocationKey(config.objectStore()));
    }

    /** Returns the device and inode of a directory, or null for a bucket. */
    private static @Nullable Object readLocationKey(String location) throws IOException {
        return location.contains("://")
                ? null
                : Files.readAttributes(Path.of(location), BasicFileAttributes.class)
                        .fileKey();
    }

    @Override
    public InputStream openObject(String key) throws IOException {
        try {
            return delegate.openObject(key);
        } catch (NoSuchFileException absence) {
            throw confirmAbsence(absence);
        }
    }

    @Override
    public void getObject(String key, Path target) throws IOException {
        try {
            delegate.getObject(key, target);
        } catch (NoSuchFileException absence) {
            throw confirmAbsence(absence);
        }
    }

    @Override
    public void getObjectInBackground(String key, Path target) throws IOException {
        try {
            delegate.getObjectInBackground(key, target);
        } catch (NoSuchFileException absence) {
            throw confirmAbsence(absence);
        }
    }

    @Override
    public SortedMap<String, Long> listObjectSizes(String prefix) throws IOException {
        return delegate.listObjectSizes(prefix);
    }

    @Override
    public void close() {
        delegate.close();
    }
}
