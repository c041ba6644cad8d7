package io.tidemark.integrity;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.index.segment.UnreadableFileException;
import io.tidemark.node.EventLoop;
import io.tidemark.node.ThrottledTask;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs damaged objects from one node's cache. It works on files, so a partition need not be loaded. The node's
 * heartbeats name the segments that it has yet to repair, which keeps them from being declared lost.
 */
public final class CacheUploader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CacheUploader.class);
    private static final long POLL_INTERVAL_MICROS = 250_000;
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final VerifiedStore store;
    private final ClusterView view;
    private final Path cacheDirectory;
    private final Supplier<IntStream> partitions;
    /** Separate from the uploads, which can take minutes. */
    private final EventLoop scanLoop = new EventLoop("cache-repair-scan");

    private final EventLoop uploadLoop = new EventLoop("cache-repair-upload");
    /** Their uploads are retried, but do not keep a segment from being declared lost. */
    private final Set<SegmentObject> unreadableObjects = ConcurrentHashMap.newKeySet();

    private final ThrottledTask upload = new ThrottledTask(uploadLoop, this::uploadObjects, POLL_INTERVAL_MICROS);
    private volatile List<SegmentObject> pendingObjects = List.of();
    private long nextUploadNanos = System.nanoTime();

    /**
     * @param cacheDirectory has a directory for each partition, named by its number
     * @param partitions those whose manifests are current in the node's view
     */
    public CacheUploader(
            VerifiedStore store, ControllerClient controller, Path cacheDirectory, Supplier<IntStream> partitions) {
        this.store = store;
        this.view = controller.getView();
        this.cacheDirectory = cacheDirectory;
        this.partitions = partitions;
        controller.addReportContributor(report -> report.addAllRepairableSegments(pendingObjects.stream()
                .filter(object -> !unreadableObjects.contains(object))
                .map(SegmentObject::segmentName)
                .distinct()
                .toList()));
    }

    public void start() {
        scanLoop.repeatTask(this::scanCache, POLL_INTERVAL_MICROS);
    }

    private void scanCache() {
        pendingObjects = partitions
                .get()
                .mapToObj(view::getManifest)
                .flatMap(manifest -> DamagedSegment.listDamagedObjects(manifest).stream())
                .filter(object -> Files.exists(getDirectory(object).resolve(object.getKey())))
                .toList();
        if (!pendingObjects.isEmpty() || !unreadableObjects.isEmpty()) {
            upload.requestRun();
        }
    }

    private void uploadObjects() {
        if (System.nanoTime() - nextUploadNanos < 0) {
            return;
        }
        List<SegmentObject> objects = new ArrayList<>(pendingObjects);
        unreadableObjects.retainAll(objects);
        // In random orders, the replicas of a partition mostly upload different objects.
        Collections.shuffle(objects);
        for (SegmentObject object : objects) {
            try {
                if (object.isDamaged(view)) {
                    store.repairObject(object, getDirectory(object));
                }
            } catch (UnconfirmedUploadException e) {
                LOG.info("{}", e.getMessage());
                nextUploadNanos = System.nanoTime() + RETRY_DELAY_NANOS;
            } catch (IOException e) {
                if (e instanceof UnreadableFileException) {
                    unreadableObjects.add(object);
                }
                LOG.warn("Cannot repair object {} from this node's cache: {}", object.getKey(), e.toString());
                nextUploadNanos = System.nanoTime() + RETRY_DELAY_NANOS;
                return;
            }
        }
    }

    private Path getDirectory(SegmentObject object) {
        return cacheDirectory.resolve(Integer.toString(object.partition()));
    }

    @Override
    public void close() {
        scanLoop.abortTasks();
        uploadLoop.abortTasks();
        pendingObjects = List.of();
    }
}
