package io.tidemark.indexer;

import com.google.common.collect.Lists;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.PartialRepairs;
import io.tidemark.api.cluster.SegmentCollections;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.BeginAttempt;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.indexer.flush.LogBuffer;
import io.tidemark.indexer.gc.GarbageCollector;
import io.tidemark.indexer.gc.StoreInventory;
import io.tidemark.indexer.merge.SegmentPublisher;
import io.tidemark.indexer.repair.PartitionRepairer;
import io.tidemark.indexer.repair.RepairSchedule;
import io.tidemark.indexer.store.ObjectKeys;
import io.tidemark.indexer.store.SegmentCache;
import io.tidemark.integrity.VerifiedStore;
import io.tidemark.node.NodeConfig;
import io.tidemark.storage.ObjectStore;
import io.tidemark.testsupport.FakeLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** One indexer process without threads. The caller takes the coordinator's place, and runs one task at a time. */
final class SimulatedIndexer implements AutoCloseable {
    /** Small, so that a replay has several parts. */
    private static final long MAX_PART_BYTES = 4000;

    final GarbageCollector collector;

    private final SimulatedController controller;
    private final FakeLog log;
    private final VerifiedStore store;
    private final SegmentCache cache;
    private final StoreInventory inventory;
    private final SegmentPublisher publisher;
    private final PartitionRepairer repairer;
    private final RepairSchedule repairSchedule;
    private final long attemptId;
    private long segmentCount;

    SimulatedIndexer(NodeConfig config, SimulatedController controller, FakeLog log, ObjectStore objectStore) {
        this.controller = controller;
        this.log = log;
        store = new VerifiedStore(objectStore, controller);
        cache = new SegmentCache(config.dataDirectory(), store);
        inventory = new StoreInventory(config, controller, objectStore, store);
        collector = new GarbageCollector(config, controller, objectStore, inventory);
        publisher = new SegmentPublisher(cache, controller, store, collector::discardObjects);
        repairer = new PartitionRepairer(
                controller, log, store, publisher, config.settings().backupLocation(), MAX_PART_BYTES);
        repairSchedule = new RepairSchedule(config.settings(), controller);
        attemptId = controller
                .submitCommand(Command.newBuilder()
                        .setBeginAttempt(BeginAttempt.getDefaultInstance())
                        .build())
                .join()
                .getAttemptId();
    }

    ManifestEdit flushPartition(int partition) throws IOException {
        PartitionManifest manifest = controller.getManifest(partition);
        List<Mutation> mutations = log.listMutations(manifest.getFlushedTs(), log.getLatestTs()).stream()
                .filter(mutation -> mutation.operation().getPartition() == partition)
                .toList();
        LogBuffer.Slice slice =
                new LogBuffer.Slice(partition, mutations, manifest.getFlushedTs(), log.getLatestTs(), 0);
        List<SegmentInfo> olderSegments = MergePolicy.listOrdinarySegments(
                        slice.selectManifest(manifest, publisher.getRetention()).getSegmentsList())
                .reversed()
                .stream()
                .filter(segment -> slice.hasConditionalMutations(
                        id -> SegmentCollections.containsId(segment, id) && !controller.isCollectionDropped(id)))
                .toList();
        return createEdit(partition)
                .setExpectedFlushedTs(slice.afterTs())
                .setFlushedTs(slice.throughTs())
                .addAllAddedSegments(
                        publisher.flushSlice(createName(partition), slice, olderSegments, MergePolicy.Merge.NONE))
                .build();
    }

    /** @param minHistoryRowCount see {@link SegmentWriter} */
    ManifestEdit mergeSegments(int partition, MergePolicy.Merge merge, int minHistoryRowCount) throws IOException {
        SegmentWriter writer =
                new SegmentWriter(cache.getDirectory(partition), SegmentCache.COMPONENTS, minHistoryRowCount);
        List<SegmentInfo> outputs = cache.readSegments(
                partition,
                merge.inputs(),
                SegmentCache.COMPONENTS,
                () -> writer.mergeSegments(createName(partition), merge, publisher.getRetention()));
        return createEdit(partition)
                .addAllRemovedSegments(Lists.transform(merge.inputs(), SegmentInfo::getName))
                .addAllAddedSegments(publisher.uploadSegments(partition, outputs))
                .build();
    }

    ManifestEdit repairSegment(DamagedSegment segment) throws IOException {
        repairSchedule.recordAttempt(segment, 0);
        try {
            return createEdit(segment.partition())
                    .mergeFrom(repairer.repairSegment(
                            createName(segment.partition()), segment, repairSchedule.hasFailedAttempt(segment)))
                    .build();
        } catch (IOException e) {
            repairSchedule.recordFailure();
            throw e;
        }
    }

    void takeInventory() throws IOException {
        long startTs = log.getLatestTs();
        inventory.reportMissingObjects();
        store.submitFinding(Command.newBuilder().setReportInventory(startTs));
    }

    void scrubStore() throws IOException {
        for (PartitionManifest manifest : controller.listManifests()) {
            store.checkObjects(SegmentObject.listObjects(manifest), _ -> {});
        }
    }

    void uploadCachedCopies() throws IOException {
        for (PartitionManifest manifest : controller.listManifests()) {
            Path directory = cache.getDirectory(manifest.getPartition());
            for (SegmentObject object : DamagedSegment.listDamagedObjects(manifest)) {
                if (Files.exists(directory.resolve(object.getKey()))) {
                    store.repairObject(object, directory);
                }
            }
        }
    }

    void deleteStaleFiles() throws IOException {
        for (PartitionManifest manifest : controller.listManifests()) {
            List<SegmentInfo> segments = PartialRepairs.listAllSegments(manifest);
            cache.retainOpenSegments(manifest.getPartition(), segments);
            cache.retainFiles(manifest.getPartition(), ObjectKeys.listKeys(segments)::contains);
        }
    }

    private ManifestEdit.Builder createEdit(int partition) {
        return ManifestEdit.newBuilder().setPartition(partition).setAttemptId(attemptId);
    }

    private String createName(int partition) {
        return ObjectKeys.createSegmentName(attemptId, partition, segmentCount++);
    }

    @Override
    public void close() {
        collector.close();
        inventory.close();
        cache.closeSegments();
    }
}
