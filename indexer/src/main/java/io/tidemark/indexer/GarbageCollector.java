package io.tidemark.indexer;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.tidemark.api.cluster.Assignments;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.ConfirmDeletion;
import io.tidemark.api.proto.Garbage;
import io.tidemark.node.NodeConfig;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes objects that the controller has released, and orphans of aborted attempts. Only the indexer of partition 0 does
 * so, to avoid duplicate work. A replaced one that continues is harmless: an unused object never becomes used again.
 */
final class GarbageCollector {
    private static final Logger LOG = LoggerFactory.getLogger(GarbageCollector.class);
    private static final Duration MAX_INTERVAL = Duration.ofSeconds(5);
    private static final long ORPHAN_SCAN_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(5);
    private static final long CONTROLLER_TIMEOUT_SECONDS = 30;
    private static final int DELETION_BATCH_SIZE = 1000;

    private final String nodeName;
    private final ControllerClient controller;
    private final ObjectStore store;
    private final StepLoop loop;
    private final Set<String> discardedKeys = ConcurrentHashMap.newKeySet();
    private long nextOrphanScanNanos = System.nanoTime();

    GarbageCollector(NodeConfig config, ControllerClient controller, ObjectStore store) {
        this.nodeName = config.name();
        this.controller = controller;
        this.store = store;
        this.loop = new StepLoop(
                "indexer-gc", Comparators.min(config.settings().flushInterval(), MAX_INTERVAL), this::collectGarbage);
    }

    void start() {
        loop.start();
    }

    /** Queues objects that were never named in an edit. If the process ends first, they become orphans. */
    void discardObjects(List<String> keys) {
        discardedKeys.addAll(keys);
    }

    void requestOrphanScan() {
        loop.execute(() -> nextOrphanScanNanos = System.nanoTime());
    }

    private void collectGarbage() {
        try {
            for (List<String> keys : Lists.partition(List.copyOf(discardedKeys), DELETION_BATCH_SIZE)) {
                store.deleteObjects(keys);
                keys.forEach(discardedKeys::remove);
            }
            if (Assignments.getPartitions(controller.getView(), nodeName, Role.INDEXER)
                    .get(0)) {
                deleteReleasedObjects();
                if (System.nanoTime() - nextOrphanScanNanos >= 0) {
                    deleteOrphans();
                    nextOrphanScanNanos = System.nanoTime() + ORPHAN_SCAN_INTERVAL_NANOS;
                }
            }
        } catch (IOException | ExecutionException | TimeoutException e) {
            LOG.warn("Cannot collect garbage; retrying: {}", e.toString());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void deleteReleasedObjects()
            throws IOException, ExecutionException, TimeoutException, InterruptedException {
        Garbage garbage = awaitResult(controller.getGarbage(false));
        for (List<String> keys : Lists.partition(garbage.getObjectKeysList(), DELETION_BATCH_SIZE)) {
            store.deleteObjects(keys);
            awaitResult(controller.submitCommand(Command.newBuilder()
                    .setConfirmDeletion(ConfirmDeletion.newBuilder().addAllObjectKeys(keys))
                    .build()));
        }
    }

    private void deleteOrphans() throws IOException, ExecutionException, TimeoutException, InterruptedException {
        List<String> storedKeys = store.listKeys(ObjectKeys.PREFIX);
        Garbage references = awaitResult(controller.getGarbage(true));
        List<String> orphanKeys = selectOrphans(storedKeys, references);
        for (List<String> keys : Lists.partition(orphanKeys, DELETION_BATCH_SIZE)) {
            store.deleteObjects(keys);
            LOG.info("Deleted {} orphan objects", keys.size());
        }
        store.abortUploads(key -> !selectOrphans(List.of(key), references).isEmpty());
    }

    /** Safe on any committed state, however old: an attempt that was aborted in it can never add a reference. */
    static List<String> selectOrphans(List<String> keys, Garbage garbage) {
        Set<Long> activeAttemptIds = Set.copyOf(garbage.getActiveAttemptIdsList());
        Set<String> referencedSegments = Set.copyOf(garbage.getReferencedSegmentsList());
        return keys.stream()
                .filter(key -> {
                    long attemptId = ObjectKeys.parseAttemptId(key).orElse(Long.MAX_VALUE);
                    return attemptId < garbage.getNextAttemptId()
                            && !activeAttemptIds.contains(attemptId)
                            && !referencedSegments.contains(ObjectKeys.getSegmentName(key));
                })
                .toList();
    }

    private static <T> T awaitResult(CompletableFuture<T> future)
            throws ExecutionException, TimeoutException, InterruptedException {
        return future.get(CONTROLLER_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    void close() {
        loop.close();
    }
}
