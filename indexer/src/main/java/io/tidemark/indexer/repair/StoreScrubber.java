package io.tidemark.indexer.repair;

import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.api.cluster.Assignments;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.indexer.store.SegmentCache;
import io.tidemark.integrity.VerifiedStore;
import io.tidemark.node.EventLoop;
import io.tidemark.node.NodeConfig;
import io.tidemark.platform.BackgroundBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads every object of this indexer's partitions at a bounded rate, and verifies it and its cached copy. */
public final class StoreScrubber {
    private static final Logger LOG = LoggerFactory.getLogger(StoreScrubber.class);
    private static final int REQUESTS_PER_SECOND = 10;

    private final NodeConfig config;
    private final ClusterView view;
    private final VerifiedStore store;
    private final SegmentCache cache;
    private final BackgroundBudget budget;
    private final RateLimiter requestRate = RateLimiter.create(REQUESTS_PER_SECOND);
    private final RateLimiter byteRate;
    private final EventLoop loop = new EventLoop("indexer-scrub");

    public StoreScrubber(
            NodeConfig config, ClusterView view, VerifiedStore store, SegmentCache cache, BackgroundBudget budget) {
        this.config = config;
        this.view = view;
        this.store = store;
        this.cache = cache;
        this.budget = budget;
        this.byteRate = RateLimiter.create((double) config.settings().scrubMibPerSecond() * (1 << 20));
    }

    public void start() {
        loop.repeatTask(
                this::scrubPartitions,
                TimeUnit.MICROSECONDS.convert(config.settings().scrubInterval()));
    }

    private void scrubPartitions() {
        List<Integer> partitions = new ArrayList<>(Assignments.getPartitions(view, config.name(), Role.INDEXER).stream()
                .boxed()
                .toList());
        // The position is not stored. In a fixed order, an indexer that often restarts would never reach the last ones.
        Collections.shuffle(partitions);
        for (int partition : partitions) {
            for (SegmentObject object : SegmentObject.listObjects(view.getManifest(partition))) {
                if (Thread.currentThread().isInterrupted()) {
                    return;
                }
                if (object.isReferenced(view)) {
                    budget.runTask(() -> scrubObject(object));
                }
            }
        }
    }

    private void scrubObject(SegmentObject object) {
        requestRate.acquire();
        try {
            store.checkObjects(List.of(object), byteRate::acquire);
            store.breakHardLink(object);
            if (Files.exists(cache.getDirectory(object.partition()).resolve(object.getKey()))) {
                cache.verifyCopies(List.of(object));
            }
        } catch (IOException e) {
            LOG.warn("Cannot scrub object {}; the next pass tries again: {}", object.getKey(), e.toString());
        }
    }

    public void close() {
        loop.abortTasks();
    }
}
