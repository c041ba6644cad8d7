package io.tidemark.controller.simulation;

import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.Pin;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.controller.proto.CommandId;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.Reply;
import io.tidemark.controller.proto.StateSnapshot;
import io.tidemark.controller.proto.ViewUpdate;
import io.tidemark.controller.state.ControllerState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Checks the committed history, which it derives from the log without snapshots, and everything observed of it. */
final class Invariants {
    static final List<String> COLLECTION_NAMES = List.of("a", "b", "c");
    private static final long SNAPSHOT_RETENTION_MICROS = 1_000_000;
    private static final long LOG_RETENTION_MICROS = 2_000_000;
    /** Each restarted leader can lose the time since the last cut. */
    private static final long MAX_CLOCK_LOSS_MICROS = 4_000_000;

    final Set<String> objectStore = new TreeSet<>();
    /** The partition of each record, by shard and sequence. Record {@code i} is at Raft index {@code i}. */
    final List<List<Integer>> shardRecords = List.of(new ArrayList<>(), new ArrayList<>());

    private final Scheduler scheduler;
    private final NavigableMap<Long, StateSnapshot> history = new TreeMap<>();
    private final long[] sequencedCounts = new long[2];
    private final Set<CommandId> attemptCommands = new HashSet<>();
    private final Map<String, Pin> pins = new HashMap<>();
    /** The last cut whose manifest contained each segment. */
    private final Map<String, Long> lastReferencedTs = new HashMap<>();

    /** Set by a scenario that makes the timestamps skip. */
    boolean allowsSkips;

    BiConsumer<Entry, ControllerState.Transition> entryListener = (_, _) -> {};

    private long inventoryStartTs;
    private ControllerState reference;
    private ViewUpdate latest = ViewUpdate.getDefaultInstance();

    Invariants(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    static void checkInvariant(String name, boolean isSatisfied) {
        if (!isSatisfied) {
            throw new AssertionError("Invariant " + name + " is violated");
        }
    }

    long getLatestTs() {
        return latest.getCut().getTs();
    }

    StateSnapshot getLatestState() {
        return history.lastEntry().getValue();
    }

    boolean isEveryRecordSequenced() {
        return IntStream.range(0, 2)
                .allMatch(shard ->
                        sequencedCounts[shard] == shardRecords.get(shard).size());
    }

    void observeEntry(long term, Entry entry) {
        if (reference == null) {
            reference = ControllerState.createCluster(entry.getGenesis());
        }
        ControllerState.Transition transition = reference.applyEntry(term, entry);
        StateSnapshot state = reference.buildSnapshot();
        entryListener.accept(entry, transition);
        checkCut(state.getView().getCut());
        checkRetention(state.getView(), transition.replies());
        checkManifests(state.getView());
        entry.getCommandsList().stream()
                .filter(command -> command.getCommand().hasBeginAttempt())
                .forEach(command -> attemptCommands.add(command.getId()));
        checkInvariant("CommandsRunAtMostOnce", state.getNextAttemptId() - 1 <= attemptCommands.size());
        entry.getCommandsList()
                .forEach(command -> inventoryStartTs =
                        Math.max(inventoryStartTs, command.getCommand().getReportInventory()));
        if (state.getView().getLogTruncatedTs() > latest.getLogTruncatedTs()) {
            checkTruncation(state.getView().getLogTruncatedTs());
        }
        latest = state.getView();
        history.put(getLatestTs(), state);
        checkObjects();
    }

    void checkReplicaState(StateSnapshot state) {
        checkInvariant(
                "ReplicasAgree",
                state.equals(history.get(state.getView().getCut().getTs())));
    }

    void checkView(ClusterView view, BitSet followedPartitions) {
        ViewUpdate expected = history.get(view.getLatestCut().getTs()).getView();
        Map<String, Collection> collections = expected.getCollectionsList().stream()
                .collect(Collectors.toMap(Collection::getName, collection -> collection));
        checkInvariant(
                "ViewEqualsCommittedState",
                view.getLatestCut().equals(expected.getCut())
                        && view.getGcHorizonTs() == expected.getGcHorizonTs()
                        && view.getLogTruncatedTs() == expected.getLogTruncatedTs()
                        && view.getLogShards().equals(expected.getLogShardsList())
                        && view.getAssignments().equals(expected.getPlacement().getAssignmentsList())
                        && expected.getManifestsList().stream()
                                .filter(manifest -> followedPartitions.get(manifest.getPartition()))
                                .allMatch(manifest -> manifest.equals(view.getManifest(manifest.getPartition())))
                        && COLLECTION_NAMES.stream()
                                .allMatch(name -> Objects.equals(view.findCollection(name), collections.get(name)))
                        && collections.values().stream()
                                .noneMatch(collection -> view.isCollectionDropped(collection.getId()))
                        && !view.isCollectionDropped(expected.getNextCollectionId())
                        && expected.getDropsList().stream()
                                .allMatch(drop -> view.isCollectionDropped(drop.getCollectionId())
                                        && view.getDroppedTs(drop.getCollectionId()) == drop.getTs()));
    }

    void checkCutPage(long afterTs, Reply.Cuts page) {
        List<ByteString> expected = history.subMap(afterTs, false, page.getThroughTs(), true).values().stream()
                .map(state -> state.getView().getCut())
                .filter(cut -> cut.getRangesCount() > 0)
                .map(Cut::toByteString)
                .toList();
        checkInvariant("CutHistoryIsComplete", page.getCutsList().equals(expected));
    }

    void checkObjects() {
        lastReferencedTs.forEach((name, ts) -> checkInvariant(
                "RetainedSegmentsExist", ts < latest.getGcHorizonTs() || objectStore.contains(name + ".rows")));
    }

    private void checkCut(Cut cut) {
        checkInvariant("CutsTileTimestamps", cut.getPreviousTs() == getLatestTs() && cut.getTs() > getLatestTs());
        long lossMicros = SimulatedGroup.EPOCH_MICROS
                + scheduler.getNowMicros()
                - cut.getTs()
                + (allowsSkips ? cut.getSkippedMicros() : 0);
        checkInvariant("TimestampsFollowRealTime", lossMicros > -1_000 && lossMicros < MAX_CLOCK_LOSS_MICROS);
        long lastCommitTs = cut.getPreviousTs();
        for (ShardRange range : cut.getRangesList()) {
            int shard = range.getShardId();
            checkInvariant(
                    "RecordsAreSequencedOnce",
                    range.getFirstSequence() == sequencedCounts[shard]
                            && range.getAfterIndex() == sequencedCounts[shard] - 1);
            checkInvariant("CommitTimestampsAreUnique", range.getFirstCommitTs() > lastCommitTs);
            sequencedCounts[shard] += range.getRecordCount();
            lastCommitTs = range.getFirstCommitTs() + range.getRecordCount() - 1;
            BitSet partitions = BitSet.valueOf(range.getPartitions().toByteArray());
            checkInvariant(
                    "CutsNameTouchedPartitions",
                    shardRecords
                            .get(shard)
                            .subList((int) range.getFirstSequence(), (int) sequencedCounts[shard])
                            .stream()
                            .allMatch(partitions::get));
        }
        checkInvariant("CommandsFollowRecords", lastCommitTs < cut.getTs());
    }

    private void checkRetention(ViewUpdate view, List<Reply> replies) {
        long ts = view.getCut().getTs();
        long horizonTs = view.getGcHorizonTs();
        replies.stream()
                .map(reply -> reply.getCommandResult().getPin())
                .filter(pin -> pin.getExpiresTs() > ts)
                .forEach(pin -> pins.put(pin.getPinId(), pin));
        checkInvariant("MonotonicHorizon", horizonTs >= latest.getGcHorizonTs());
        checkInvariant("SnapshotsAreRetained", horizonTs <= ts - SNAPSHOT_RETENTION_MICROS);
        checkInvariant(
                "PinsHoldHorizon",
                pins.values().stream().allMatch(pin -> pin.getExpiresTs() <= ts || horizonTs <= pin.getSnapshotTs()));
        checkInvariant(
                "LogIsRetained",
                view.getLogTruncatedTs() <= ts - LOG_RETENTION_MICROS
                        && view.getLogTruncatedTs() >= latest.getLogTruncatedTs());
    }

    /** The store has had each truncated record without interruption, from the retention before the latest inventory. */
    private void checkTruncation(long truncatedTs) {
        Long oldestCopyTs = history.floorKey(inventoryStartTs - LOG_RETENTION_MICROS);
        checkInvariant("TruncationFollowsInventory", oldestCopyTs != null);
        List<ShardRange> truncatedRanges =
                history.subMap(latest.getLogTruncatedTs(), false, truncatedTs, true).values().stream()
                        .flatMap(state -> state.getView().getCut().getRangesList().stream())
                        .toList();
        history.tailMap(oldestCopyTs, true).values().stream()
                .flatMap(state -> state.getView().getManifestsList().stream())
                .forEach(manifest -> checkInvariant(
                        "LogCompletesRecentCopies",
                        truncatedRanges.stream().allMatch(range -> isStored(manifest, range.getFirstCommitTs()))));
    }

    private static boolean isStored(PartitionManifest manifest, long commitTs) {
        return commitTs <= manifest.getFlushedTs()
                && DamagedSegment.listSegments(manifest).stream()
                        .map(DamagedSegment::info)
                        .noneMatch(segment -> segment.getAfterTs() < commitTs && commitTs <= segment.getThroughTs());
    }

    private void checkManifests(ViewUpdate view) {
        for (PartitionManifest manifest : view.getManifestsList()) {
            checkInvariant("UnflushedLogIsRetained", view.getLogTruncatedTs() <= manifest.getFlushedTs());
            long throughTs = 0;
            for (SegmentInfo segment : manifest.getSegmentsList()) {
                lastReferencedTs.put(segment.getName(), view.getCut().getTs());
                if (segment.getExpiresTs() == 0) {
                    checkInvariant("SegmentsTileFlushedRange", segment.getAfterTs() == throughTs);
                    throughTs = segment.getThroughTs();
                } else {
                    checkInvariant("HistorySegmentsExpire", segment.getExpiresTs() > view.getGcHorizonTs());
                }
            }
            checkInvariant("SegmentsTileFlushedRange", throughTs == manifest.getFlushedTs());
        }
    }
}
