package io.tidemark.indexer;

import io.tidemark.api.cluster.Assignments;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.integrity.VerifiedStore;
import io.tidemark.node.NodeConfig;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a listing of the store with all manifests, which finds missing objects long before the scrub would, while
 * the log still has their content. Every indexer does so when it starts, and that of partition 0 periodically.
 */
final class StoreInventory {
    private static final Logger LOG = LoggerFactory.getLogger(StoreInventory.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

    private final NodeConfig config;
    private final ClusterView view;
    private final ObjectStore store;
    private final VerifiedStore verifiedStore;
    private final StepLoop loop = new StepLoop("indexer-inventory", POLL_INTERVAL, this::runStep);
    private long nextListingNanos = System.nanoTime();
    private volatile boolean isChecked;
    private volatile boolean hasAttemptedCheck;

    StoreInventory(NodeConfig config, ClusterView view, ObjectStore store, VerifiedStore verifiedStore) {
        this.config = config;
        this.view = view;
        this.store = store;
        this.verifiedStore = verifiedStore;
    }

    void start() {
        loop.start();
    }

    /** The first flush waits for this, because it releases a part of the log that a restored store may need. */
    boolean hasAttemptedCheck() {
        return hasAttemptedCheck;
    }

    /** Call it before deleting garbage, which in a restored store can be the only source for a repair. */
    void ensureChecked() throws IOException {
        if (!isChecked) {
            reportMissingObjects();
        }
    }

    private void runStep() {
        if (System.nanoTime() - nextListingNanos < 0
                || (isChecked
                        && !Assignments.getPartitions(view, config.name(), Role.INDEXER)
                                .get(0))) {
            return;
        }
        Duration delay = config.settings().scrubInterval();
        try {
            reportMissingObjects();
        } catch (IOException e) {
            LOG.warn("Cannot check the object store for missing objects; retrying: {}", e.toString());
            isChecked = false;
            delay = RETRY_DELAY;
        }
        hasAttemptedCheck = true;
        nextListingNanos = System.nanoTime() + delay.toNanos();
    }

    synchronized void reportMissingObjects() throws IOException {
        // In this order: the objects of a manifest were uploaded before it was committed.
        List<PartitionManifest> manifests = IntStream.range(0, view.getPartitionCount())
                .mapToObj(view::getManifest)
                .toList();
        Set<String> storedKeys = Set.copyOf(store.listKeys(ObjectKeys.PREFIX));
        for (PartitionManifest manifest : manifests) {
            verifiedStore.checkObjects(
                    SegmentObject.listObjects(manifest).stream()
                            .filter(object -> !storedKeys.contains(object.getKey()) && !object.isDamaged(view))
                            .toList(),
                    _ -> {});
        }
        isChecked = true;
    }

    void close() {
        loop.close();
    }
}
