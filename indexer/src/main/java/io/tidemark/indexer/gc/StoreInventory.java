package io.tidemark.indexer.gc;

import com.google.common.collect.Comparators;
import io.tidemark.api.cluster.Assignments;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.PartialRepairs;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.indexer.store.ObjectKeys;
import io.tidemark.indexer.task.StepLoop;
import io.tidemark.integrity.VerifiedStore;
import io.tidemark.node.NodeConfig;
import io.tidemark.storage.DeletionFence;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a listing of the store with all manifests, which finds missing and truncated objects long before the scrub
 * would. The controller truncates the log only on the report of a complete inventory. Every indexer takes one when it
 * starts, and periodically while it has partitions, so that the log does not depend on one indexer.
 */
public final class StoreInventory {
    private static final Logger LOG = LoggerFactory.getLogger(StoreInventory.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);
    /** The log outlasts {@code log_retention} by the interval between inventories, so that is at most this fraction. */
    private static final int LOG_RETENTION_DIVISOR = 10;
    /** One LIST request of S3. */
    private static final int LISTED_KEYS_PER_SECOND = 1000;
    /** Without this bound, garbage would slow down its own deletion. */
    private static final Duration MAX_DELETION_DELAY = Duration.ofSeconds(10);

    private final NodeConfig config;
    private final ClusterView view;
    private final ObjectStore store;
    private final VerifiedStore verifiedStore;
    private final StepLoop loop = new StepLoop("indexer-inventory", POLL_INTERVAL, this::runStep);
    private long nextListingNanos = System.nanoTime();
    private long lastStartTs;
    private long deletionCheckTs;
    private volatile int listedKeyCount;
    private volatile boolean isChecked;
    private volatile boolean hasAttemptedCheck;

    public StoreInventory(
            NodeConfig config, ControllerClient controller, ObjectStore store, VerifiedStore verifiedStore) {
        this.config = config;
        this.view = controller.getView();
        this.store = store;
        this.verifiedStore = verifiedStore;
    }

    public void start() {
        loop.start();
    }

    /** The first flush waits for this, so that it merges no segment that a restored store lacks. */
    public boolean hasAttemptedCheck() {
        return hasAttemptedCheck;
    }

    /** Returns true if the latest inventory has succeeded, and the view has its findings. */
    public boolean isChecked() {
        return isChecked;
    }

    /**
     * Takes an inventory for the garbage collector, on its thread, and returns a fence that precedes it. Returns null
     * instead if that would list more than {@link #LISTED_KEYS_PER_SECOND}.
     */
    public @Nullable DeletionFence tryCheckBeforeDeletion() throws IOException {
        long ts = view.getLatestCut().getTs();
        long intervalSeconds = Math.min(listedKeyCount / LISTED_KEYS_PER_SECOND, MAX_DELETION_DELAY.toSeconds());
        if (deletionCheckTs != 0 && ts - deletionCheckTs < TimeUnit.SECONDS.toMicros(intervalSeconds)) {
            return null;
        }
        deletionCheckTs = ts;
        DeletionFence fence = store.openDeletionFence();
        try {
            reportMissingObjects();
            return fence;
        } catch (IOException | RuntimeException failure) {
            IOUtils.closeWhileHandlingException(fence);
            throw failure;
        }
    }

    private void runStep() {
        // An erasure that waits for log files keeps requesting flushes.
        boolean isDue = System.nanoTime() - nextListingNanos >= 0
                || view.getErasurePlan().getFlushTs() > lastStartTs;
        if (!isDue
                || (isChecked
                        && Assignments.getPartitions(view, config.name(), Role.INDEXER)
                                .isEmpty())) {
            return;
        }
        Duration delay = Comparators.min(
                config.settings().scrubInterval(),
                config.settings().logRetention().dividedBy(LOG_RETENTION_DIVISOR));
        lastStartTs = view.getLatestCut().getTs();
        try {
            reportMissingObjects();
            verifiedStore.submitFinding(Command.newBuilder().setReportInventory(lastStartTs));
        } catch (IOException e) {
            LOG.warn("Cannot check the object store for missing objects; retrying: {}", e.toString());
            isChecked = false;
            delay = RETRY_DELAY;
        }
        hasAttemptedCheck = true;
        nextListingNanos = System.nanoTime() + delay.toNanos();
    }

    public synchronized void reportMissingObjects() throws IOException {
        // In this order: the objects of a manifest were uploaded before it was committed.
        List<PartitionManifest> manifests = IntStream.range(0, view.getPartitionCount())
                .mapToObj(view::getManifest)
                .toList();
        Map<String, Long> sizesByKey = listObjectSizes(manifests);
        listedKeyCount = sizesByKey.size();
        IOException failure = null;
        for (PartitionManifest manifest : manifests) {
            try {
                verifiedStore.checkObjects(
                        SegmentObject.listObjects(manifest).stream()
                                .filter(object -> sizesByKey.getOrDefault(object.getKey(), -1L)
                                                != object.file().getSizeBytes()
                                        && !object.isDamaged(view))
                                .toList(),
                        _ -> {});
            } catch (IOException e) {
                // One unreadable object must not hide the missing objects of other partitions.
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
        isChecked = true;
    }

    /** In a versioned bucket, a listing can time out on delete markers. One of a single live segment passes none. */
    private Map<String, Long> listObjectSizes(List<PartitionManifest> manifests) throws IOException {
        try {
            return store.listObjectSizes(ObjectKeys.PREFIX);
        } catch (IOException e) {
            LOG.warn("Cannot list the object store; listing each segment instead: {}", e.toString());
        }
        Map<String, Long> sizesByKey = new HashMap<>();
        for (PartitionManifest manifest : manifests) {
            for (SegmentInfo segment : PartialRepairs.listAllSegments(manifest)) {
                sizesByKey.putAll(store.listObjectSizes(segment.getName() + "."));
            }
        }
        return sizesByKey;
    }

    public void close() {
        loop.close();
    }
}
