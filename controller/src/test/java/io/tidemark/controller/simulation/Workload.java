package io.tidemark.controller.simulation;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.ConfirmDeletion;
import io.tidemark.api.proto.DamagedObject;
import io.tidemark.api.proto.Garbage;
import io.tidemark.api.proto.ManifestEdit;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.ReportDamage;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.controller.ControllerFixtures;
import io.tidemark.controller.proto.Request;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;

/** One node acting as broker, log shard and indexer. Indexers ignore the placement, so their edits conflict. */
final class Workload {
    private final SimulatedNode node;
    private final Scheduler scheduler;
    private final Invariants invariants;
    private final RandomGenerator random;
    private long attemptId;
    private int nextObjectId;

    Workload(SimulatedNode node, Scheduler scheduler, Invariants invariants) {
        this.node = node;
        this.scheduler = scheduler;
        this.invariants = invariants;
        this.random = scheduler.getRandom();
    }

    void runRandomOperation() {
        if (!node.hasView()) {
            return;
        }
        switch (random.nextInt(12)) {
            case 0, 1, 2 -> appendRecord();
            case 3 -> changeCatalog();
            case 4 -> requestFreshCut();
            case 5 -> readCuts();
            case 6 ->
                node.submitCommand(
                        ControllerFixtures.setPin(
                                node.name + nextObjectId++, pickRecentTs(), random.nextLong(1, 1_000)),
                        _ -> {});
            case 7 -> collectGarbage();
            default -> editManifest();
        }
    }

    void reportShard(int shard) {
        if (node.getView().getLogShards().isEmpty()) {
            return;
        }
        List<Integer> records = invariants.shardRecords.get(shard);
        int afterIndex = random.nextBoolean()
                ? (int) node.getView().getLogShards().get(shard).getSequencedIndex()
                : Math.max(-1, records.size() - 2);
        BitSet partitions = new BitSet();
        records.subList(afterIndex + 1, records.size()).forEach(partitions::set);
        node.reportShard(ShardReport.newBuilder()
                .setShardId(shard)
                .setLastIndex(records.size() - 1L)
                .setNextSequence(records.size())
                .setAfterIndex(afterIndex)
                .setPartitions(ByteString.copyFrom(partitions.toByteArray()))
                .build());
    }

    /** The report can be late, and some inventories find an object damaged, which is repaired later. */
    void takeInventory() {
        if (!node.hasView()) {
            return;
        }
        Command report =
                ControllerFixtures.reportInventory(node.getView().getLatestCut().getTs());
        scheduler.scheduleWithin(1_000_000, () -> node.submitCommand(report, _ -> {}));
        PartitionManifest manifest = node.getView().getManifest(random.nextInt(4));
        if (manifest.getSegmentsCount() > 0 && random.nextInt(15) == 0) {
            String key = manifest.getSegments(random.nextInt(manifest.getSegmentsCount()))
                            .getName() + ".rows";
            submitDamageReport(
                    manifest,
                    ReportDamage.newBuilder()
                            .addDamagedObjects(DamagedObject.newBuilder().setKey(key)));
            scheduler.scheduleWithin(
                    2_000_000,
                    () -> submitDamageReport(manifest, ReportDamage.newBuilder().addValidKeys(key)));
        }
    }

    private void submitDamageReport(PartitionManifest manifest, ReportDamage.Builder report) {
        node.submitCommand(
                Command.newBuilder()
                        .setReportDamage(report.setPartition(manifest.getPartition()))
                        .build(),
                _ -> {});
    }

    private void appendRecord() {
        int shard = random.nextInt(2);
        invariants.shardRecords.get(shard).add(random.nextInt(4));
        reportShard(shard);
    }

    private void changeCatalog() {
        String name = Invariants.COLLECTION_NAMES.get(random.nextInt(Invariants.COLLECTION_NAMES.size()));
        Collection collection = node.getView().findCollection(name);
        node.submitCommand(
                collection == null
                        ? ControllerFixtures.createCollection(name, random.nextInt(3))
                        : ControllerFixtures.dropCollection(collection.getId()),
                _ -> {});
    }

    private void requestFreshCut() {
        long committedTs = invariants.getLatestTs();
        node.sendRequest(
                Request.newBuilder().setFreshCut(Request.FreshCut.newBuilder().setIsUrgent(random.nextBoolean())),
                reply -> Invariants.checkInvariant(
                        "FreshCutFollowsRequest",
                        reply.getFreshTs() > committedTs
                                && node.getView().getLatestCut().getTs() >= reply.getFreshTs()));
    }

    private void readCuts() {
        long afterTs = pickRecentTs();
        node.sendRequest(
                Request.newBuilder().setReadCuts(Request.ReadCuts.newBuilder().setAfterTs(afterTs)),
                reply -> invariants.checkCutPage(afterTs, reply.getCuts()));
    }

    private void editManifest() {
        if (attemptId == 0 || random.nextInt(15) == 0) {
            node.submitCommand(ControllerFixtures.beginAttempt(node.name), result -> attemptId = result.getAttemptId());
            return;
        }
        PartitionManifest manifest = node.getView().getManifest(random.nextInt(4));
        long ts = node.getView().getLatestCut().getTs();
        List<SegmentInfo> segments = manifest.getSegmentsList().stream()
                .filter(segment -> segment.getExpiresTs() == 0)
                .toList();
        ManifestEdit.Builder edit =
                ManifestEdit.newBuilder().setPartition(manifest.getPartition()).setAttemptId(attemptId);
        if (segments.size() >= 2 && random.nextBoolean()) {
            SegmentInfo first = segments.get(0);
            SegmentInfo second = segments.get(1);
            edit.addRemovedSegments(first.getName())
                    .addRemovedSegments(second.getName())
                    .addAddedSegments(uploadSegment(first.getAfterTs(), second.getThroughTs()))
                    .addAddedSegments(uploadSegment(first.getAfterTs(), second.getThroughTs())
                            .setExpiresTs(second.getThroughTs()));
        } else {
            edit.setExpectedFlushedTs(manifest.getFlushedTs())
                    .setFlushedTs(ts)
                    .addAddedSegments(uploadSegment(manifest.getFlushedTs(), ts));
        }
        // Zero submissions leave an orphan; two are an indexer's retry after an unknown outcome.
        int submissionCount = List.of(0, 1, 1, 1, 2).get(random.nextInt(5));
        for (int i = 0; i < submissionCount; i++) {
            scheduler.scheduleWithin(200_000, () -> node.submitCommand(ControllerFixtures.editManifest(edit), _ -> {}));
        }
    }

    private SegmentInfo.Builder uploadSegment(long afterTs, long throughTs) {
        String name = "a" + attemptId + "-" + nextObjectId++;
        invariants.objectStore.add(name + ".rows");
        return ControllerFixtures.createSegment(name, afterTs, throughTs);
    }

    private void collectGarbage() {
        node.sendRequest(
                Request.newBuilder()
                        .setGetGarbage(Request.GetGarbage.newBuilder().setIncludeReferences(true)),
                reply -> scheduler.scheduleWithin(500_000, () -> deleteGarbage(reply.getGarbage())));
    }

    private void deleteGarbage(Garbage garbage) {
        garbage.getObjectKeysList().forEach(invariants.objectStore::remove);
        invariants.objectStore.removeIf(key -> {
            long objectAttemptId = Long.parseLong(key.substring(1, key.indexOf('-')));
            return objectAttemptId < garbage.getNextAttemptId()
                    && !garbage.getActiveAttemptIdsList().contains(objectAttemptId)
                    && !garbage.getReferencedSegmentsList().contains(key.substring(0, key.indexOf('.')));
        });
        invariants.checkObjects();
        node.submitCommand(
                Command.newBuilder()
                        .setConfirmDeletion(ConfirmDeletion.newBuilder().addAllObjectKeys(garbage.getObjectKeysList()))
                        .build(),
                _ -> {});
    }

    private long pickRecentTs() {
        return node.getView().getLatestCut().getTs() - random.nextLong(3_000_000);
    }
}
