package io.tidemark.server.identity;

import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.api.cluster.ClusterId;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Epochs;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.HistoryPosition;
import io.tidemark.api.proto.ObservedHistory;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.TimestampRange;
import io.tidemark.node.EventLoop;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.ThrottledTask;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node from starting while its disk or the object store proves that the controllers have lost writes. Its
 * heartbeats then make all brokers refuse. Nothing releases such a node but the current controllers or an empty disk.
 */
public final class RollbackGuard implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RollbackGuard.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
    private static final long RECORD_INTERVAL_MICROS = 100_000;
    private static final Set<Role> STORE_ROLES = Set.of(Role.INDEXER, Role.KEYWORD_READER, Role.VECTOR_READER);

    private final NodeConfig config;
    private final ControllerClient controller;
    private final ClusterView view;
    private final StoreComparison comparison;
    private final LastWriteFile file;
    private final LastCutFile cutFile;
    private final RateLimiter warningRate = RateLimiter.create(0.1);
    private final RateLimiter storeWarningRate = RateLimiter.create(1.0 / 60);
    private final CountDownLatch firstStoreCheck = new CountDownLatch(1);
    private final Thread storeChecker =
            Thread.ofPlatform().name("rollback-check").daemon().unstarted(this::repeatStoreCheck);
    private final EventLoop recorder = new EventLoop("last-write");

    private HistoryPosition recordedPosition;
    private volatile boolean isDiskAhead;
    private volatile boolean isStoreAhead;

    public RollbackGuard(NodeConfig config, ControllerClient controller) throws IOException {
        this.config = config;
        this.controller = controller;
        view = controller.getView();
        comparison = new StoreComparison(config, controller);
        file = new LastWriteFile(config.dataDirectory(), view.getCursorKey());
        cutFile = new LastCutFile(config.dataDirectory(), view.getCursorKey());
        recordedPosition = file.readPosition();
    }

    /**
     * Blocks while there is evidence of a rollback. An indexer throws {@link IdentityException} instead.
     *
     * @param storeTimeout bounds the wait for an unreachable store, whose check then continues in the background
     */
    public void awaitCurrentControllers(Duration storeTimeout) throws IOException, InterruptedException {
        controller.addReportContributor(report -> report.setKnowsLostWrites(isDiskAhead || isStoreAhead));
        storeChecker.start();
        var _ = firstStoreCheck.await(storeTimeout.toMillis(), TimeUnit.MILLISECONDS);
        ObservedHistory observed = cutFile.readHistory();
        while (!tryClearNode(observed)) {
            Thread.sleep(RETRY_INTERVAL);
        }
        ThrottledTask recording = new ThrottledTask(recorder, this::recordLastWrite, RECORD_INTERVAL_MICROS);
        controller.addCutListener(_ -> recording.requestRun());
        recording.requestRun();
    }

    private boolean tryClearNode(ObservedHistory observed) throws IOException, InterruptedException {
        boolean isStoreChecked = isStoreAhead || !storeChecker.isAlive();
        String diskEvidence = findDiskEvidence();
        try {
            if (diskEvidence != null
                    || Epochs.findAbandonedRange(view.getEpochHistory(), observed)
                            .isPresent()) {
                // The view may be that of a deposed leader.
                controller.requestFreshCut().get();
                diskEvidence = findDiskEvidence();
            }
            isDiskAhead = diskEvidence != null;
            if (!isDiskAhead && !isStoreAhead) {
                skipAbandonedRange(observed);
                return true;
            }
        } catch (ExecutionException _) {
            return false;
        }
        String message = isStoreAhead || diskEvidence == null
                ? comparison.describeRollback()
                : diskEvidence + " that the controllers lack, so they run on old copies of their disks. "
                        + StoreComparison.ROLLBACK_ADVICE
                        // With one controller, as in dev, that directory can have the only copy of the log.
                        + (config.controllers().size() == 1
                                ? ""
                                : ". If the controllers' disks are the intended ones, start this node with an empty --data-directory");
        if (isStoreChecked && config.roles().contains(Role.INDEXER)) {
            throw new IdentityException(message);
        }
        if (warningRate.tryAcquire()) {
            LOG.warn("Waiting: {}", message);
        }
        return false;
    }

    /** Restored controllers with a slow wall clock issue the abandoned timestamps again. */
    private void skipAbandonedRange(ObservedHistory observed) throws ExecutionException, InterruptedException {
        TimestampRange range =
                Epochs.findAbandonedRange(view.getEpochHistory(), observed).orElse(null);
        if (range != null) {
            LOG.warn(
                    "Skipping the timestamps from {} to {}, because {} has seen them before a rollback of the controllers",
                    range.getAfterTs(),
                    range.getBeforeTs(),
                    config.dataDirectory());
            controller
                    .submitCommand(
                            Command.newBuilder().setReportAbandonedRange(range).build())
                    .get();
            controller.requestFreshCut().get();
        }
    }

    /** Returns what this node's disk has and the view lacks, or null. */
    private @Nullable String findDiskEvidence() throws IOException {
        if (Epochs.lacksPosition(view.getEpochHistory(), recordedPosition)) {
            return "--data-directory " + config.dataDirectory() + " has seen a write at " + recordedPosition.getTs();
        }
        Path shardDirectory = ShardComparison.findNewerShard(config.dataDirectory(), view);
        return shardDirectory == null ? null : shardDirectory + " has a log shard or a compaction";
    }

    private void repeatStoreCheck() {
        boolean needsStore = !Collections.disjoint(config.roles(), STORE_ROLES);
        try {
            if (!needsStore && !config.roles().contains(Role.BROKER)) {
                return;
            }
            // A broker may have the option, but no access.
            while ((!tryCheckStore() && needsStore) || isStoreAhead) {
                if (isStoreAhead) {
                    firstStoreCheck.countDown();
                }
                Thread.sleep(RETRY_INTERVAL);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            firstStoreCheck.countDown();
        }
    }

    /** A location that is not this cluster's store proves nothing; {@link StoreOwnership} refuses or marks it. */
    private boolean tryCheckStore() throws InterruptedException {
        if (config.objectStore().isEmpty() || StoreOwnership.isMissingDirectory(config.objectStore())) {
            return true;
        }
        try (ObjectStore store = ObjectStore.open(config.objectStore())) {
            if (isOwnStore(store)) {
                isStoreAhead = comparison.isAhead(store);
            }
            return true;
        } catch (IOException | ExecutionException | IllegalArgumentException failure) {
            if (storeWarningRate.tryAcquire()) {
                LOG.warn(
                        "Cannot compare --object-store {} with the controllers: {}",
                        config.objectStore(),
                        failure.toString());
            }
            return false;
        }
    }

    /** A backup of release 0.3.0 has no marker. */
    private boolean isOwnStore(ObjectStore store) throws IOException {
        List<ClusterId> ownerIds = StoreMarker.listMarkers(store).stream()
                .map(StoreMarker::clusterId)
                .distinct()
                .toList();
        if (!ownerIds.isEmpty()) {
            return ownerIds.equals(List.of(ClusterId.fromCursorKey(view.getCursorKey())));
        }
        Map<String, SegmentFile> referencedFiles = comparison.listReferencedFiles();
        List<String> keys = StoreOwnership.listSegmentKeys(store);
        return StoreOwnership.isFirstStore(view.getObjectStore(), keys, referencedFiles)
                || StoreComparison.hasReferencedFile(store, keys, referencedFiles);
    }

    private void recordLastWrite() {
        HistoryPosition position = view.getLastWrite();
        try {
            if (!position.equals(recordedPosition)) {
                file.writePosition(position);
                recordedPosition = position;
            }
            cutFile.writeHistory(view);
        } catch (IOException failure) {
            if (warningRate.tryAcquire()) {
                LOG.warn(
                        "Cannot record the last write in {}; retrying: {}", config.dataDirectory(), failure.toString());
            }
        }
    }

    @Override
    public void close() {
        storeChecker.interrupt();
        recorder.close();
    }
}
