package io.tidemark.controller.state;

import com.google.common.primitives.Longs;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CommandResult;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.EditManifests;
import io.tidemark.api.proto.Garbage;
import io.tidemark.api.proto.GroupMembership;
import io.tidemark.api.proto.LoadPhase;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.api.proto.Topology;
import io.tidemark.controller.catalog.BulkLoads;
import io.tidemark.controller.catalog.Catalog;
import io.tidemark.controller.catalog.CollectionCopies;
import io.tidemark.controller.catalog.DamageRecords;
import io.tidemark.controller.catalog.Manifests;
import io.tidemark.controller.catalog.ObjectLedger;
import io.tidemark.controller.catalog.Publications;
import io.tidemark.controller.placement.KnownNodes;
import io.tidemark.controller.placement.PlacementDifferences;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.Genesis;
import io.tidemark.controller.proto.IdentifiedCommand;
import io.tidemark.controller.proto.Placement;
import io.tidemark.controller.proto.Reply;
import io.tidemark.controller.proto.Request;
import io.tidemark.controller.proto.StateSnapshot;
import io.tidemark.controller.proto.ViewUpdate;
import io.tidemark.controller.retention.ErasureBlockers;
import io.tidemark.controller.retention.ErasureProgress;
import io.tidemark.controller.retention.Erasures;
import io.tidemark.controller.retention.HistoryRetention;
import io.tidemark.controller.retention.LogRetention;
import io.tidemark.controller.sequencer.AttributeGrowthHistory;
import io.tidemark.controller.sequencer.CollectionWriteRanges;
import io.tidemark.controller.sequencer.CutLog;
import io.tidemark.controller.sequencer.EpochLog;
import io.tidemark.controller.sequencer.StoredFormat;
import io.tidemark.node.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** The state of an existing cluster. Each entry advances it by one cut. */
public final class ControllerState {
    /**
     * The current manifest serves every retained snapshot, so a replaced object is kept only for downloads that have
     * begun and for the indexers' checkpoints, and no pin holds it. See {@code journal/pinning.md}.
     */
    private static final long REPLACED_OBJECT_LIFETIME_MICROS = 60_000_000;

    private final Genesis genesis;
    private final Catalog catalog;
    private final CollectionCopies copies;
    private final CutLog cutLog;
    private final ObjectLedger ledger;
    private final Manifests manifests;
    private final BulkLoads loads;
    private final HistoryRetention retention;
    private final LogRetention logRetention;
    private final Erasures erasures;
    private final KnownNodes knownNodes;
    private final CommandOutcomes outcomes;
    private final EpochLog epochs;
    private final AttributeGrowthHistory growthHistory;
    private final CollectionWriteRanges writeRanges;
    private final ViewChangeTimes changeTimes;
    private long term;
    private Cut latestCut;
    private Placement placement;
    private Topology topology;
    private boolean isIndexingPaused;
    private long lastBackupTs;

    /** The effect of one entry. {@code replies} has one element for each of its commands. */
    public record Transition(ViewUpdate changes, List<Reply> replies) {}

    public ControllerState(StateSnapshot snapshot) {
        ViewUpdate view = snapshot.getView();
        genesis = view.getGenesis();
        erasures = new Erasures(snapshot);
        knownNodes = new KnownNodes(snapshot);
        catalog = new Catalog(snapshot, this::recordDrop);
        copies = new CollectionCopies(catalog);
        cutLog = new CutLog(snapshot);
        ledger = new ObjectLedger(snapshot);
        manifests = new Manifests(snapshot, ledger);
        loads = new BulkLoads(snapshot, catalog, manifests, ledger);
        retention = new HistoryRetention(snapshot);
        logRetention = new LogRetention(snapshot, manifests, cutLog, retention);
        outcomes = new CommandOutcomes(snapshot);
        epochs = new EpochLog(view);
        growthHistory = new AttributeGrowthHistory(snapshot);
        writeRanges = new CollectionWriteRanges(snapshot);
        changeTimes = new ViewChangeTimes(view);
        term = view.getTerm();
        latestCut = view.getCut();
        placement = view.getPlacement();
        topology = snapshot.getTopology();
        isIndexingPaused = view.getIsIndexingPaused();
        lastBackupTs = snapshot.getLastBackupTs();
    }

    public static ControllerState createCluster(Genesis genesis) {
        ViewUpdate.Builder view = ViewUpdate.newBuilder().setGenesis(genesis).setNextCollectionId(1);
        for (int partition = 0; partition < genesis.getPartitionCount(); partition++) {
            view.addManifests(PartitionManifest.newBuilder().setPartition(partition));
        }
        return new ControllerState(
                StateSnapshot.newBuilder().setView(view).setNextAttemptId(1).build());
    }

    public Transition applyEntry(long entryTerm, Entry entry) {
        ViewUpdate.Builder changes = ViewUpdate.newBuilder();
        List<LogShard> previousShards = cutLog.listShards();
        cutLog.createShards(entry.getNewLogShardsList());
        topology = TopologyChanges.applyMemberships(topology, entry.getMembershipsList(), cutLog);
        Cut cut = growthHistory.markConflicts(appendCut(entry, changes), entry.getShardReportsList());
        long ts = cut.getTs();
        if (!StoredFormat.isLegacy(entry)) {
            logRetention.recordStoreState(ts);
            catalog.startDropHistory(retention.getGcHorizonTs());
        }
        if (entry.hasPlacement()) {
            changes.setPlacementDifference(PlacementDifferences.computeDifference(
                    placement.getAssignmentsList(), entry.getPlacement().getAssignmentsList()));
            replacePlacement(entry.getPlacement());
        }
        knownNodes.applyChanges(entry);
        topology = TopologyChanges.removeDrains(topology, entry.getUndrainedNodeKeysList());
        if (StoredFormat.tracksIdentity(entry)) {
            erasures.coverLateBatches(cut, entry.getShardReportsList());
        }
        List<Reply> replies = new ArrayList<>();
        long outcomesExpiredTs = entry.getRecordsSkips()
                ? retention.computeRetentionLimit(ts, CommandOutcomes.RETENTION_MICROS)
                : ts - CommandOutcomes.RETENTION_MICROS;
        for (IdentifiedCommand identified : entry.getCommandsList()) {
            replies.add(outcomes.executeOnce(
                    identified, ts, outcomesExpiredTs, command -> executeCommand(command, entry, cut, changes)));
        }
        outcomes.expireOutcomes(outcomesExpiredTs);
        // A loss that release 0.5.0 applied can restore an older, larger version of a document.
        if (!StoredFormat.isLegacy(entry)
                && changes.getManifestsList().stream().anyMatch(manifest -> manifest.getLossTs() == ts)) {
            growthHistory.invalidateChecksBefore(ts);
        }
        expireState(entry, ts, changes);
        if (entry.hasErasureDecisions()) {
            erasures.applyDecisions(entry.getErasureDecisions(), ts, retention.getGcHorizonTs(), cutLog.listShards());
        }
        if (StoredFormat.tracksIdentity(entry)) {
            erasures.retainCopies(copies::isHidden);
            erasures.raiseBatchFloor(retention.getGcHorizonTs());
            erasures.trackReindexes(
                    copies, entry.getErasureDecisions().getSplitThroughTs() != 0, ts, cutLog.listShards());
        } else if (entry.hasErasureDecisions()) {
            erasures.removeDrainedNodes(topology, placement);
        }
        erasures.advanceErasures(
                retention.getGcHorizonTs(),
                manifests,
                selectLiveIds(entry),
                StoredFormat.tracksIdentity(entry),
                ts,
                changes);
        epochs.recordCut(entry, entryTerm != term, cut, changes);
        term = entryTerm;
        latestCut = cut.toBuilder().setManifestVersion(manifests.getVersion()).build();
        cutLog.retainCut(latestCut);
        writeRanges.recordCut(cut, entry.getShardReportsList(), changes, cutLog.getTruncatedTs());
        List<LogShard> shards = cutLog.listShards();
        if (!shards.equals(previousShards)) {
            changes.addAllLogShards(shards);
        }
        changeTimes.recordChanges(changes, ts);
        return new Transition(buildUpdate(changes), replies);
    }

    /** Returns the update that brings a client at {@code knownTs} or later, or a new one if it is 0, up to date. */
    public ViewUpdate buildFullView(long knownTs) {
        ViewUpdate.Builder view = ViewUpdate.newBuilder()
                .setGenesis(genesis)
                .addAllLogShards(cutLog.listShards())
                .setErasurePlan(erasures.getPlan())
                .setEpochHistory(epochs.getHistory())
                .setObjectStore(ledger.getObjectStore());
        changeTimes.writeView(view, knownTs, placement, manifests.listManifests());
        catalog.writeView(view, knownTs);
        return buildUpdate(view);
    }

    /** Copies references only, so that another thread can do the serialization. */
    public StateSnapshot buildSnapshot() {
        StateSnapshot.Builder snapshot = StateSnapshot.newBuilder()
                .setFormatVersion(StoredFormat.VERSION)
                .setView(buildFullView(0))
                .setTopology(topology)
                .setLastBackupTs(lastBackupTs)
                .setMergeCount(manifests.getMergeCount());
        catalog.writeSnapshot(snapshot);
        cutLog.writeSnapshot(snapshot);
        ledger.writeSnapshot(snapshot);
        loads.writeSnapshot(snapshot);
        retention.writeSnapshot(snapshot);
        logRetention.writeSnapshot(snapshot);
        erasures.writeSnapshot(snapshot);
        knownNodes.writeSnapshot(snapshot);
        outcomes.writeSnapshot(snapshot);
        growthHistory.writeSnapshot(snapshot);
        writeRanges.writeSnapshot(snapshot);
        return snapshot.build();
    }

    public long findIdleThroughTs(Request.FindIdleThroughTs request) {
        long afterTs = request.getAfterTs();
        if (request.hasPartition()) {
            return cutLog.findIdleThroughTs(request.getPartition(), afterTs);
        }
        // Only a pin extends a feed beyond the log.
        return retention.listPins().stream().anyMatch(pin -> pin.getSnapshotTs() <= afterTs)
                ? writeRanges.findIdleThroughTs(request.getCollectionId(), afterTs, latestCut.getTs())
                : afterTs;
    }

    public Reply.Cuts readCuts(long afterTs) {
        return cutLog.readCuts(afterTs, latestCut.getTs());
    }

    /** Safe on a stale member too: garbage and orphans never become referenced again. */
    public Garbage listGarbage(Request.GetGarbage request) {
        // A pin must not delay the erasure of what was deleted before its snapshot.
        long releasedTs = Math.max(
                retention.getGcHorizonTs(), Math.min(retention.getUnpinnedHorizonTs(), erasures.getLatestCleanupTs()));
        long throughTs = Math.max(
                releasedTs, retention.computeRetentionLimit(latestCut.getTs(), REPLACED_OBJECT_LIFETIME_MICROS));
        Garbage.Builder garbage = Garbage.newBuilder().addAllObjectKeys(ledger.listGarbageKeys(throughTs));
        if (request.getIncludeReferences()) {
            ledger.writeReferences(garbage.addAllReferencedSegments(manifests.listSegmentNames()));
        }
        return garbage.build();
    }

    public ClusterStatus buildStatus(List<ClusterStatus.Node> nodes, Settings settings) {
        return ClusterStatus.newBuilder()
                .setLatestTs(latestCut.getTs())
                .setManifestVersion(manifests.getVersion())
                .setObjectStore(ledger.getObjectStore())
                .setSegmentCount(manifests.listSegmentNames().size())
                .setMergeCount(manifests.getMergeCount())
                .setDeletedFileCount(ledger.getDeletedFileCount())
                .setLastBackupTs(lastBackupTs)
                .addAllNodes(nodes)
                .setTopology(resolveTopology(settings))
                .addAllPins(retention.listPins())
                .mergeFrom(assessErasures(nodes, settings).buildStatus())
                .build();
    }

    /** The result is valid until the next entry. */
    public ErasureProgress assessErasures(List<ClusterStatus.Node> nodes, Settings settings) {
        ErasureBlockers blockers = new ErasureBlockers(
                erasures,
                retention,
                manifests,
                ledger,
                knownNodes,
                cutLog.listShards(),
                topology,
                placement,
                nodes,
                settings,
                getLatestTs());
        return new ErasureProgress(blockers);
    }

    /** Returns the memory of the state that grows with the writes, until the log expires and the store deletes replaced objects. */
    public long estimateRetainedHeapBytes() {
        return cutLog.estimateHeapBytes() + ledger.estimateHeapBytes();
    }

    public Cut getLatestCut() {
        return latestCut;
    }

    public long getLatestTs() {
        return latestCut.getTs();
    }

    public PartitionManifest getManifest(int partition) {
        return manifests.getManifest(partition);
    }

    public List<PartitionManifest> listManifests() {
        return manifests.listManifests();
    }

    /** Returns the topology with {@code settings} in place of the counts that no operator has set. */
    public Topology resolveTopology(Settings settings) {
        return Topology.newBuilder()
                .setKeywordReplicaCount(settings.replicaCount())
                .setVectorReplicaCount(settings.replicaCount())
                .setLogShardCount(settings.logShardCount())
                .mergeFrom(topology)
                .build();
    }

    public GroupMembership getControllerMembership() {
        return topology.getControllerMembership();
    }

    public List<NodeInfo> listKnownNodes() {
        return knownNodes.listUnretiredNodes();
    }

    public Placement getPlacement() {
        return placement;
    }

    public List<LogShard> listLogShards() {
        return cutLog.listShards();
    }

    public boolean isUnsequenced(ShardReport report) {
        return cutLog.isUnsequenced(report);
    }

    private Cut appendCut(Entry entry, ViewUpdate.Builder changes) {
        long clockTs = Math.max(entry.getClockTs(), latestCut.getTs());
        long resumeTs = Math.max(entry.getResumeTs(), epochs.computeResumeTs());
        long skipMicros = Math.max(0, resumeTs - clockTs);
        if (entry.getRecordsSkips()) {
            retention.getSkips().startRecording(epochs.getHistory().getEpochsList());
        }
        if (skipMicros > 0) {
            skipTimestamps(entry, clockTs, skipMicros);
        }
        epochs.setSkips(retention.getSkips().listRecordedSkips(), changes);
        long measuredMicros = Math.clamp(
                entry.getMeasuredCursorClockMicros() - (clockTs - latestCut.getSkippedMicros()), 0, skipMicros);
        return cutLog.appendCut(latestCut.getTs(), clockTs + skipMicros, entry.getShardReportsList()).toBuilder()
                .setSkippedMicros(
                        latestCut.getSkippedMicros() + (StoredFormat.isLegacy(entry) ? 0 : skipMicros - measuredMicros))
                .build();
    }

    /** Moves every stored expiry with the timestamps. Ages need no change, because they are computed from the skips. */
    private void skipTimestamps(Entry entry, long fromTs, long skipMicros) {
        retention.extendPins(skipMicros);
        if (entry.getRecordsSkips()) {
            retention.getSkips().recordSkip(fromTs, fromTs + skipMicros);
            catalog.extendLeases(skipMicros);
            loads.extendLeases(fromTs, skipMicros);
        } else {
            long longestRetentionMicros = Math.max(entry.getSnapshotRetentionMicros(), entry.getLogRetentionMicros());
            retention.getSkips().addSkipToSum(fromTs, fromTs + skipMicros, longestRetentionMicros);
        }
    }

    /** Aborts the attempts of replaced indexers, which fences them and turns their unused uploads into orphans. */
    private void replacePlacement(Placement newPlacement) {
        Set<String> replacedIndexers = listIndexers(placement);
        replacedIndexers.removeAll(listIndexers(newPlacement));
        replacedIndexers.forEach(ledger::abortAttempt);
        erasures.recordPlacement(newPlacement);
        placement = newPlacement;
    }

    private static Set<String> listIndexers(Placement placement) {
        return placement.getAssignmentsList().stream()
                .filter(assignment -> assignment.getRole().equals(Role.INDEXER.getWireName()))
                .map(assignment -> assignment.getNode().getName())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private CommandResult executeCommand(Command command, Entry entry, Cut cut, ViewUpdate.Builder changes) {
        long ts = cut.getTs();
        boolean tracksIdentity = StoredFormat.tracksIdentity(entry);
        ledger.checkObjectStoreId(command.getObjectStoreId());
        CommandResult.Builder result = CommandResult.newBuilder().setTs(ts);
        switch (command.getKindCase()) {
            case CREATE_COLLECTION -> {
                result.setCollection(
                        catalog.createCollection(command.getCreateCollection(), tracksIdentity, ts, changes));
                loads.startLoad(
                        result.getCollection(), command.getCreateCollection().getLoadInputCount(), ts);
            }
            case DROP_COLLECTION ->
                result.setCollection(catalog.dropCollection(command.getDropCollection(), ts, changes));
            case FENCE_COPY ->
                result.setCollection(copies.fenceCopy(command.getFenceCopy(), tracksIdentity, ts, changes));
            case HOLD_WRITES -> copies.holdWrites(command.getHoldWrites(), ts, changes);
            case PUBLISH_COLLECTION -> {
                result.setCollection(new Publications(catalog, copies, manifests)
                        .publishCollection(
                                command.getPublishCollection(),
                                (id, afterTs) ->
                                        writeRanges.mayHaveRecordAfter(id, afterTs, cut, entry.getShardReportsList()),
                                tracksIdentity,
                                ts,
                                changes));
                loads.removeLoad(result.getCollection().getId());
                erasures.restartPurges(result.getCollection(), ts, cutLog.listShards());
            }
            case UPDATE_LOAD -> {
                result.setLoadStatus(loads.updateLoad(command.getUpdateLoad(), tracksIdentity, ts, changes));
                if (tracksIdentity && result.getLoadStatus().getPhase() == LoadPhase.LOAD_PUBLISHED) {
                    erasures.restartPurges(result.getLoadStatus().getCollection(), ts, cutLog.listShards());
                }
            }
            case RENEW_COLLECTION -> result.setCollection(catalog.renewCollection(command.getRenewCollection(), ts));
            case START_PURGE -> {
                String name = command.getStartPurge();
                erasures.startPurge(name, catalog.findCollection(name), ts, cutLog.listShards())
                        .forEach(result::setCollection);
                erasures.awaitCopies(copies.listCopyIds(name, tracksIdentity));
                if (tracksIdentity) {
                    erasures.addUnnamedData(manifests, copies.listRenamedCollections(), selectLiveIds(entry));
                }
            }
            case SET_INDEXING_PAUSED -> isIndexingPaused = command.getSetIndexingPaused();
            case REQUEST_FLUSH -> erasures.requireFlush(ts);
            case REPORT_BACKUP -> recordBackup(command.getReportBackup(), ts);
            case BIND_OBJECT_STORE -> {
                result.setObjectStore(ledger.bindObjectStore(command.getBindObjectStore()));
                changes.setObjectStore(result.getObjectStore());
            }
            case REVOKE_BATCHES -> cutLog.revokeBatches(command.getRevokeBatches());
            case CONFIRM_RESTORE -> {}
            case REPORT_ABANDONED_RANGE -> epochs.addAbandonedRange(command.getReportAbandonedRange(), changes);
            case BEGIN_ATTEMPT ->
                result.setAttemptId(
                        ledger.beginAttempt(command.getBeginAttempt().getNodeName()));
            case EDIT_MANIFESTS -> {
                EditManifests edits = command.getEditManifests();
                edits.getEditsList().forEach(edit -> result.addEditApplied(manifests.applyEdit(edit, ts, changes)));
                result.setAttemptId(ledger.findAttemptId(edits.getNodeName()));
            }
            case CONFIRM_DELETION ->
                ledger.confirmDeletion(command.getConfirmDeletion().getObjectKeysList());
            case SET_PIN -> result.setPin(retention.setPin(command.getSetPin(), ts, cutLog.getTruncatedTs()));
            case CHANGE_TOPOLOGY -> {
                raisePartitionCount(command.getChangeTopology().getPartitionCount(), ts, changes);
                topology = TopologyChanges.applyChange(topology, command.getChangeTopology(), cutLog);
            }
            case REPORT_DAMAGE ->
                manifests.updateManifests(
                        manifest -> DamageRecords.applyReport(manifest, command.getReportDamage(), ts), ts, changes);
            case REPORT_INVENTORY -> logRetention.recordInventory(command.getReportInventory(), entry);
            case KIND_NOT_SET ->
                throw new TidemarkException(ErrorCode.INVALID_REQUEST, "The command's kind is missing or unknown");
        }
        return result.build();
    }

    /** The erasures of release 0.6.0 and earlier did not compare the manifests with the catalog. */
    private LongPredicate selectLiveIds(Entry entry) {
        return StoredFormat.tracksIdentity(entry) ? id -> catalog.findCollection(id) != null : _ -> true;
    }

    /** @param partitionCount 0 to keep the count */
    private void raisePartitionCount(int partitionCount, long ts, ViewUpdate.Builder changes) {
        if (partitionCount == 0 || partitionCount == manifests.getPartitionCount()) {
            return;
        }
        if (partitionCount < manifests.getPartitionCount()) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "count is " + partitionCount + ", but the cluster has " + manifests.getPartitionCount()
                            + " partitions, and partitions cannot be removed");
        }
        manifests.raisePartitionCount(partitionCount, ts, changes);
        catalog.raisePartitionCount(partitionCount);
        cutLog.raisePartitionCount(partitionCount);
        erasures.raisePartitionCount(partitionCount);
        changeTimes.raisePartitionCount(partitionCount);
    }

    private void recordDrop(Collection collection, long ts) {
        erasures.recordDrop(collection, ts);
        erasures.restartPurges(collection, ts, cutLog.listShards());
        loads.removeLoad(collection.getId());
    }

    private void recordBackup(long snapshotTs, long ts) {
        if (snapshotTs > ts) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST, "snapshot_ts " + snapshotTs + " is above the latest timestamp, " + ts);
        }
        lastBackupTs = Math.max(lastBackupTs, snapshotTs);
    }

    private void expireState(Entry entry, long ts, ViewUpdate.Builder changes) {
        catalog.expireLeases(ts, changes);
        retention.advanceGcHorizon(ts, entry.getSnapshotRetentionMicros());
        manifests.expireHistorySegments(retention.getGcHorizonTs(), ts, changes);
        catalog.expireDroppedNames(retention.getGcHorizonTs(), cutLog.getTruncatedTs());
        truncateLog(entry, ts);
    }

    private void truncateLog(Entry entry, long ts) {
        boolean isLegacy = StoredFormat.isLegacy(entry);
        long truncationLimitTs = Longs.min(
                manifests.computeMinimumFlushedTs(),
                retention.computeRetentionLimit(ts, entry.getLogRetentionMicros()),
                isLegacy ? ts : logRetention.computeTruncationLimit());
        long unpinnedTs = retention.holdChanges(
                truncationLimitTs,
                pinnedTs -> cutLog.measureBytes(pinnedTs, truncationLimitTs) > entry.getMaxPinnedLogBytes());
        boolean isHeld = isLegacy ? logRetention.isHeldInLegacyEntry(ts) : logRetention.isHeldByDamage();
        if (!isHeld) {
            cutLog.truncateCuts(unpinnedTs);
            catalog.expireDrops(unpinnedTs);
        }
    }

    private ViewUpdate buildUpdate(ViewUpdate.Builder update) {
        catalog.writeScalars(update);
        return update.setTerm(term)
                .setAddedPartitionCount(manifests.getPartitionCount() - genesis.getPartitionCount())
                .setCut(latestCut)
                .setLastWriteTs(epochs.getLastWriteTs())
                .setGcHorizonTs(retention.getGcHorizonTs())
                .setLogTruncatedTs(cutLog.getTruncatedTs())
                .setIsIndexingPaused(isIndexingPaused)
                .build();
    }
}
