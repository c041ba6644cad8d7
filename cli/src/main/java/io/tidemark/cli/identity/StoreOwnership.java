package io.tidemark.cli.identity;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.api.cluster.Assignments;
import io.tidemark.api.cluster.ClusterId;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.ManifestOrder;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.CatalogBackup;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.ObjectStoreBinding;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.CorruptSegmentException;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.indexer.CatalogBackups;
import io.tidemark.indexer.ObjectKeys;
import io.tidemark.node.NodeConfig;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether {@code --object-store} is the cluster's store. The first indexer writes a {@link StoreMarker} and
 * commits its id in the controller. A store without that marker is accepted only if it has a file of the manifests.
 */
public final class StoreOwnership {
    private static final Logger LOG = LoggerFactory.getLogger(StoreOwnership.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
    private static final int MAX_SAMPLED_FILE_COUNT = 8;
    private static final long MAX_STORE_ID = 1_000_000_000_000L;

    private final NodeConfig config;
    private final ControllerClient controller;
    private final ClusterId clusterId;
    private final RateLimiter warningRate = RateLimiter.create(0.1);
    private final CompletableFuture<StoreMarker> verifiedMarker = new CompletableFuture<>();
    private boolean hasFoundReferencedFile;

    private interface Attempt {
        /** Returns false to be called again. */
        boolean tryOnce() throws IOException, ExecutionException, InterruptedException;
    }

    private interface Inspection {
        void inspectStore(ObjectStore store) throws IOException;
    }

    public StoreOwnership(NodeConfig config, ControllerClient controller) {
        this.config = config;
        this.controller = controller;
        this.clusterId = ClusterId.fromCursorKey(controller.getView().getCursorKey());
    }

    /** Keeps controllers on empty disks from creating a cluster beside the data of an existing one. */
    static void checkUnused(String location) {
        inspectLocation(location, store -> {
            List<StoreMarker> markers = StoreMarker.listMarkers(store);
            if (!markers.isEmpty() || !listSegmentKeys(store).isEmpty()) {
                throw new IdentityException("All controllers have empty data directories, but --object-store "
                        + location
                        + " belongs to "
                        + (markers.isEmpty()
                                ? "an existing cluster"
                                : "cluster " + markers.getFirst().clusterId())
                        + ". " + JoinPolicy.LOST_CONTROLLERS_ADVICE + ". A new cluster needs an empty --object-store");
            }
        });
    }

    static void checkNotForeign(String location, ClusterId clusterId) {
        inspectLocation(location, store -> {
            List<StoreMarker> markers = StoreMarker.listMarkers(store);
            if (markers.stream().noneMatch(marker -> marker.clusterId().equals(clusterId))) {
                checkMarkers(location, clusterId, markers);
            }
        });
    }

    /** These checks only report a mistake earlier, so a node without access to the store skips them. */
    private static void inspectLocation(String location, Inspection inspection) {
        if (location.isEmpty() || isMissingDirectory(location)) {
            return;
        }
        try (ObjectStore store = ObjectStore.open(location)) {
            inspection.inspectStore(store);
        } catch (IOException | IllegalArgumentException failure) {
            LOG.info("Cannot read the owner of --object-store {}: {}", location, failure.toString());
        }
    }

    /** Blocks until the store is marked as this cluster's. The result refuses changes while the marker is absent. */
    public ObjectStore openForWriting() throws IOException, InterruptedException {
        ObjectStore store = openStore();
        repeatAttempt(() -> tryMarkStore(store));
        repeatAttempt(() -> {
            checkNotRolledBack(store);
            return true;
        });
        return new MarkedObjectStore(store, verifiedMarker, config);
    }

    /** To controllers on old copies of their disks, every later segment is an orphan, and merges have deleted the earlier ones. */
    private void checkNotRolledBack(ObjectStore store) throws IOException, ExecutionException, InterruptedException {
        CatalogBackup backup = CatalogBackups.readNewest(store, _ -> {});
        if (backup == null) {
            return;
        }
        // In this order, the view includes everything that another indexer had seen when it wrote the backup.
        controller.requestFreshCut().get();
        ClusterView view = controller.getView();
        if (backup.getManifestsCount() != view.getPartitionCount()
                || backup.getManifestsList().stream()
                        .anyMatch(stored -> ManifestOrder.isNewer(stored, view.getManifest(stored.getPartition())))) {
            throw new IdentityException("--object-store " + config.objectStore()
                    + " has newer manifests than the controllers of cluster " + clusterId
                    + ", which therefore run on old copies of their disks. Stop the cluster, and give them their current"
                    + " disks. If those are lost, see \"All controllers are lost\" in docs/operations.md");
        }
    }

    /**
     * A reader can serve from its cache and the log, so it waits neither for an indexer nor for the end of an outage.
     *
     * @param timeout bounds the wait for the first check; further checks run in the background
     * @param refusalHandler must stop the process
     */
    public ObjectStore openForReading(Duration timeout, Consumer<Throwable> refusalHandler)
            throws IOException, InterruptedException {
        ObjectStore store = openStore();
        CountDownLatch firstCheck = new CountDownLatch(1);
        Thread.ofPlatform().name("store-ownership").daemon().start(() -> {
            try {
                repeatAttempt(() -> {
                    boolean isConfirmed = tryConfirmStore(store);
                    firstCheck.countDown();
                    return isConfirmed;
                });
            } catch (IdentityException refusal) {
                verifiedMarker.completeExceptionally(refusal);
                refusalHandler.accept(refusal);
                firstCheck.countDown();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
        if (firstCheck.await(timeout.toMillis(), TimeUnit.MILLISECONDS) && verifiedMarker.isCompletedExceptionally()) {
            throw (IdentityException) verifiedMarker.exceptionNow();
        }
        return new MarkedObjectStore(store, verifiedMarker, config);
    }

    /** Opening creates a missing directory, which only a new cluster may do. */
    private ObjectStore openStore() throws IOException, InterruptedException {
        repeatAttempt(() -> {
            if (isMissingDirectory(config.objectStore())) {
                ClusterStatus status = controller.getStatus().get();
                // The first indexer may have created and bound the directory during that call.
                if ((status.getObjectStore().getId() != 0 || status.getSegmentCount() > 0)
                        && isMissingDirectory(config.objectStore())) {
                    throw createUnknownStoreFailure("does not exist", status.getObjectStore());
                }
            }
            return true;
        });
        return ObjectStore.open(config.objectStore());
    }

    private boolean tryConfirmStore(ObjectStore store) throws IOException, ExecutionException, InterruptedException {
        ObjectStoreBinding binding = controller.getStatus().get().getObjectStore();
        if (isMarked(store, binding) || (binding.getId() != 0 && hasFoundReferencedFile)) {
            verifiedMarker.complete(new StoreMarker(clusterId, binding.getId()));
            return true;
        }
        checkMarkers(config.objectStore(), clusterId, StoreMarker.listMarkers(store));
        Map<String, SegmentFile> referencedFiles = listReferencedFiles();
        List<String> keys = listSegmentKeys(store);
        hasFoundReferencedFile = hasFoundReferencedFile || hasReferencedFile(store, keys, referencedFiles);
        boolean isContentExpected = !referencedFiles.isEmpty() || (binding.getId() != 0 && keys.isEmpty());
        if (!hasFoundReferencedFile && isContentExpected) {
            throw createUnknownStoreFailure(describeContent(keys), binding);
        }
        return false;
    }

    /** Returns false after losing a race for the store or for the binding. */
    private boolean tryMarkStore(ObjectStore store) throws IOException, ExecutionException, InterruptedException {
        ObjectStoreBinding binding = controller.getStatus().get().getObjectStore();
        if (isMarked(store, binding)) {
            checkSoleOwner(store);
            verifiedMarker.complete(new StoreMarker(clusterId, binding.getId()));
            return true;
        }
        boolean isBound = binding.getId() != 0;
        Map<String, SegmentFile> referencedFiles = listReferencedFiles();
        // In this order, because another indexer writes its marker before its segments.
        List<String> keys = listSegmentKeys(store);
        List<StoreMarker> markers = StoreMarker.listMarkers(store);
        checkMarkers(config.objectStore(), clusterId, markers);
        boolean isFirstStore = !isBound && (!markers.isEmpty() || (keys.isEmpty() && referencedFiles.isEmpty()));
        if (!isFirstStore && !hasReferencedFile(store, keys, referencedFiles)) {
            throw createUnknownStoreFailure(describeContent(keys), binding);
        }

        StoreMarker marker =
                new StoreMarker(clusterId, isBound ? binding.getId() : new SecureRandom().nextLong(1, MAX_STORE_ID));
        marker.writeTo(store, config.dataDirectory());
        // Of two clusters that write and then list, at least one sees the other's marker.
        if (StoreMarker.listMarkers(store).stream()
                        .allMatch(other -> other.clusterId().equals(clusterId))
                && bindStore(marker).getId() == marker.storeId()) {
            LOG.info("Marked --object-store {} with {}", config.objectStore(), marker.getKey());
            verifiedMarker.complete(marker);
            return true;
        }
        store.deleteObjects(List.of(marker.getKey()));
        return false;
    }

    /** A backup that was copied into another cluster's store brings its marker along. */
    private void checkSoleOwner(ObjectStore store) throws IOException {
        for (StoreMarker marker : StoreMarker.listMarkers(store)) {
            if (!marker.clusterId().equals(clusterId)) {
                throw new IdentityException("--object-store " + config.objectStore() + " has objects of this cluster, "
                        + clusterId + ", and of cluster " + marker.clusterId()
                        + ". Give each cluster its own directory or prefix. If the other cluster does not use this one,"
                        + " delete " + marker.getKey() + " and the objects catalog-* from it");
            }
        }
    }

    private ObjectStoreBinding bindStore(StoreMarker marker) throws ExecutionException, InterruptedException {
        ObjectStoreBinding.Builder binding =
                ObjectStoreBinding.newBuilder().setId(marker.storeId()).setLocation(config.objectStore());
        return controller
                .submitCommand(Command.newBuilder().setBindObjectStore(binding).build())
                .get()
                .getObjectStore();
    }

    private boolean isMarked(ObjectStore store, ObjectStoreBinding binding) throws IOException {
        return binding.getId() != 0 && new StoreMarker(clusterId, binding.getId()).existsIn(store);
    }

    private static void checkMarkers(String location, ClusterId clusterId, List<StoreMarker> markers) {
        for (StoreMarker marker : markers) {
            if (!marker.clusterId().equals(clusterId)) {
                throw new IdentityException("--object-store " + location + " belongs to cluster " + marker.clusterId()
                        + ", but --controllers are of cluster " + clusterId
                        + ". Correct one of the two options; each cluster needs its own directory or prefix");
            }
        }
    }

    /** Returns the rows files by key. They have commit timestamps, so no other cluster writes the same bytes. */
    private Map<String, SegmentFile> listReferencedFiles() {
        ClusterView view = controller.getView();
        BitSet partitions = new BitSet();
        partitions.set(0, config.roles().contains(Role.INDEXER) ? view.getPartitionCount() : 0);
        config.roles().forEach(role -> partitions.or(Assignments.getPartitions(view, config.name(), role)));
        Map<String, SegmentFile> files = new HashMap<>();
        for (int partition : partitions.stream().toArray()) {
            for (SegmentInfo segment : view.getManifest(partition).getSegmentsList()) {
                SegmentFiles.listRequiredFiles(segment, List.of())
                        .forEach(file -> files.put(SegmentFiles.getFileName(segment, file), file));
            }
        }
        return files;
    }

    /** Keys alone prove nothing, because all clusters number their segments alike. */
    private boolean hasReferencedFile(ObjectStore store, List<String> keys, Map<String, SegmentFile> referencedFiles)
            throws IOException {
        List<Map.Entry<String, SegmentFile>> samples =
                Maps.filterKeys(referencedFiles, Set.copyOf(keys)::contains).entrySet().stream()
                        .sorted(Comparator.comparingLong(
                                entry -> entry.getValue().getSizeBytes()))
                        .limit(MAX_SAMPLED_FILE_COUNT)
                        .toList();
        for (Map.Entry<String, SegmentFile> sample : samples) {
            Path copy = config.dataDirectory().resolve("store-sample.tmp");
            try {
                store.getObject(sample.getKey(), copy);
                SegmentFiles.verifyFile(copy, sample.getValue(), _ -> {});
                return true;
            } catch (CorruptSegmentException mismatch) {
                LOG.debug("Object {} differs from the manifest", sample.getKey(), mismatch);
            } finally {
                Files.deleteIfExists(copy);
            }
        }
        return false;
    }

    private static List<String> listSegmentKeys(ObjectStore store) throws IOException {
        return store.listKeys("").stream()
                .filter(key -> ObjectKeys.parseAttemptId(key).isPresent())
                .toList();
    }

    public static boolean isMissingDirectory(String location) {
        return !location.contains("://") && Files.notExists(Path.of(location));
    }

    private static String describeContent(List<String> segmentKeys) {
        return segmentKeys.isEmpty() ? "is empty" : "has only segments that are in no manifest";
    }

    private IdentityException createUnknownStoreFailure(String finding, ObjectStoreBinding binding) {
        return new IdentityException("--object-store " + config.objectStore() + " " + finding
                + ", so it is not the store of cluster " + clusterId
                + (binding.getId() == 0 ? "" : ", which was first used at " + binding.getLocation())
                + ". Correct the option, or mount or restore the store. If the store is lost and this location"
                + " replaces it, create an empty object named " + new StoreMarker(clusterId, binding.getId()).getKey()
                + " there; segments that are in no manifest are then deleted");
    }

    private void repeatAttempt(Attempt attempt) throws InterruptedException {
        while (true) {
            try {
                if (attempt.tryOnce()) {
                    return;
                }
            } catch (IOException | ExecutionException failure) {
                if (warningRate.tryAcquire()) {
                    LOG.warn(
                            "Cannot check the owner of --object-store {}; retrying: {}",
                            config.objectStore(),
                            failure.toString());
                }
            }
            // The jitter separates two clusters that have both withdrawn their markers.
            Thread.sleep(ThreadLocalRandom.current().nextLong(2 * RETRY_INTERVAL.toMillis()));
        }
    }
}
