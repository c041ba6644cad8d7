package io.tidemark.controller.sequencer;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.BatchRevocation;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.api.proto.ShardRangeOrBuilder;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.controller.proto.Reply;
import io.tidemark.controller.proto.StateSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The sequenced position of each log shard, and the retained cuts that have shard ranges. */
public final class CutLog {
    private static final int MAX_PAGE_CUT_COUNT = 2_000;
    /** A page delays the new cuts on its stream, and a cut grows with the number of log shards. */
    private static final int MAX_PAGE_BYTES = 512 << 10;
    /** Each retained cut takes memory here, so the limit on pinned bytes must also bound their number. */
    private static final int MIN_CUT_BYTES = 4096;
    /** The map entry, its key, and the headers of the ByteString and its array. */
    private static final int CUT_OVERHEAD_BYTES = 104;

    private final List<LogShard> shards;
    /** Serialized, because the history grows for as long as indexing is paused. */
    private final NavigableMap<Long, ByteString> cutsByTs = new TreeMap<>();

    /** Each is kept until its deadline has passed. */
    private final Set<BatchRevocation> revocations;

    /** By partition: no truncated record of the partition has a later timestamp. */
    private long[] truncatedWriteTimestamps;

    private long truncatedTs;
    /** Without the cut that is being applied, whose size is {@link #appendedBytes}. */
    private long logSizeBytes;

    private long appendedBytes;
    private long serializedCutBytes;

    public CutLog(StateSnapshot snapshot) {
        shards = new ArrayList<>(snapshot.getView().getLogShardsList());
        for (int shardId = 0; shardId < snapshot.getNextSequencesCount(); shardId++) {
            shards.set(
                    shardId,
                    shards.get(shardId).toBuilder()
                            .setNextSequence(snapshot.getNextSequences(shardId))
                            .build());
        }
        snapshot.getCutsList().forEach(cut -> addCut(StoredFormat.parseCut(cut).getTs(), cut));
        truncatedTs = snapshot.getView().getLogTruncatedTs();
        truncatedWriteTimestamps = new long[StoredFormat.getPartitionCount(snapshot.getView())];
        Arrays.setAll(
                truncatedWriteTimestamps,
                partition -> partition < snapshot.getTruncatedWriteTimestampsCount()
                        ? snapshot.getTruncatedWriteTimestamps(partition)
                        : truncatedTs);
        logSizeBytes = snapshot.getLogSizeBytes();
        revocations = new LinkedHashSet<>(snapshot.getBatchRevocationsList());
    }

    public List<LogShard> listShards() {
        return List.copyOf(shards);
    }

    public long getTruncatedTs() {
        return truncatedTs;
    }

    /** Ignores a shard that exists, which a leader can plan again before the first proposal commits. */
    public void createShards(List<LogShard> newShards) {
        for (LogShard shard : newShards) {
            if (shard.getId() == shards.size()) {
                shards.add(shard);
            }
        }
    }

    public void replaceShard(LogShard shard) {
        shards.set(shard.getId(), shard);
    }

    public void revokeBatches(BatchRevocation revocation) {
        revocations.add(revocation);
    }

    public boolean isUnsequenced(ShardReport report) {
        int shardId = report.getShardId();
        return shardId >= 0
                && shardId < shards.size()
                && report.getLastIndex() > shards.get(shardId).getSequencedIndex()
                && report.getNextSequence() >= shards.get(shardId).getNextSequence();
    }

    /** Sequences the new records directly below the cut's own timestamp, which commands take. */
    public Cut appendCut(long previousTs, long clockTs, List<ShardReport> reports) {
        List<ShardRange.Builder> ranges = new ArrayList<>();
        long sizeBytes = 0;
        for (ShardReport report : reports) {
            if (isUnsequenced(report)) {
                sizeBytes += measureUnsequencedBytes(report);
                ranges.add(advanceShard(report));
            }
        }
        long recordCount =
                ranges.stream().mapToLong(ShardRange.Builder::getRecordCount).sum();
        long ts = Math.max(clockTs, previousTs + recordCount + 1);
        Cut.Builder cut = Cut.newBuilder().setPreviousTs(previousTs).setTs(ts);
        if (!ranges.isEmpty()) {
            cut.setLogOffsetBytes(logSizeBytes);
            appendedBytes = Math.max(MIN_CUT_BYTES, sizeBytes);
        }
        long commitTs = ts - recordCount;
        for (ShardRange.Builder range : ranges) {
            cut.addRanges(range.setFirstCommitTs(commitTs));
            commitTs += range.getRecordCount();
        }
        revocations.removeIf(revocation -> revocation.getCommitDeadlineTs() <= ts);
        return cut.build();
    }

    /** Returns the element of {@code reports} from which {@link #appendCut} made {@code range}. */
    public static ShardReport getReport(ShardRangeOrBuilder range, List<ShardReport> reports) {
        return reports.stream()
                .filter(report ->
                        report.getShardId() == range.getShardId() && report.getLastIndex() == range.getLastIndex())
                .findFirst()
                .orElseThrow();
    }

    private long measureUnsequencedBytes(ShardReport report) {
        return report.getEntrySizesList().reversed().stream()
                .limit(report.getLastIndex() - shards.get(report.getShardId()).getSequencedIndex())
                .mapToLong(Integer::longValue)
                .sum();
    }

    /** Returns the size of the entries of the retained cuts in (afterTs, throughTs]. */
    public long measureBytes(long afterTs, long throughTs) {
        return findOffsetAfter(throughTs) - findOffsetAfter(afterTs);
    }

    /** Returns the timestamp of the first retained cut above {@code ts}. */
    public @Nullable Long findNextCutTs(long ts) {
        return cutsByTs.higherKey(ts);
    }

    /** Returns whether a retained record may have a timestamp in (afterTs, throughTs]. */
    public boolean hasRecords(long afterTs, long throughTs) {
        Map.Entry<Long, ByteString> next = cutsByTs.higherEntry(afterTs);
        return next != null
                && StoredFormat.parseCut(next.getValue()).getRanges(0).getFirstCommitTs() <= throughTs;
    }

    private long findOffsetAfter(long ts) {
        Map.Entry<Long, ByteString> next = cutsByTs.higherEntry(ts);
        return next == null
                ? logSizeBytes
                : StoredFormat.parseCut(next.getValue()).getLogOffsetBytes();
    }

    public void retainCut(Cut cut) {
        if (cut.getRangesCount() > 0) {
            addCut(cut.getTs(), cut.toByteString());
            logSizeBytes += appendedBytes;
        }
    }

    private void addCut(long ts, ByteString cut) {
        cutsByTs.put(ts, cut);
        serializedCutBytes += cut.size();
    }

    /** Includes the copy in a serialized snapshot. */
    public long estimateHeapBytes() {
        return 2 * serializedCutBytes + (long) CUT_OVERHEAD_BYTES * cutsByTs.size();
    }

    public void truncateCuts(long limitTs) {
        NavigableMap<Long, ByteString> expiredCuts = cutsByTs.headMap(limitTs, true);
        for (ByteString bytes : expiredCuts.values()) {
            Cut cut = StoredFormat.parseCut(bytes);
            for (ShardRange range : cut.getRangesList()) {
                LogShard shard = shards.get(range.getShardId());
                shards.set(
                        range.getShardId(),
                        shard.toBuilder()
                                .setTruncatedIndex(range.getLastIndex())
                                .build());
                if (range.getRecordCount() > 0) {
                    BitSet.valueOf(range.getPartitions().asReadOnlyByteBuffer()).stream()
                            .filter(partition -> partition < truncatedWriteTimestamps.length)
                            .forEach(partition -> truncatedWriteTimestamps[partition] = cut.getTs());
                }
            }
            truncatedTs = cut.getTs();
            serializedCutBytes -= bytes.size();
        }
        expiredCuts.clear();
    }

    /** Returns a timestamp of at least {@code afterTs}, such that the partition has no record in (afterTs, result]. */
    public long findIdleThroughTs(int partition, long afterTs) {
        return afterTs < truncatedWriteTimestamps[partition] ? afterTs : Math.max(afterTs, truncatedTs);
    }

    public Reply.Cuts readCuts(long afterTs, long latestTs) {
        if (afterTs < truncatedTs) {
            throw new TidemarkException(
                    ErrorCode.SNAPSHOT_EXPIRED,
                    "after_ts " + afterTs + " has left the log, which is truncated through " + truncatedTs);
        }
        Reply.Cuts.Builder page = Reply.Cuts.newBuilder();
        long pageBytes = 0;
        for (Map.Entry<Long, ByteString> cut : cutsByTs.tailMap(afterTs, false).entrySet()) {
            pageBytes += cut.getValue().size();
            if (page.addCuts(cut.getValue()).getCutsCount() == MAX_PAGE_CUT_COUNT || pageBytes >= MAX_PAGE_BYTES) {
                return page.setThroughTs(cut.getKey()).build();
            }
        }
        return page.setThroughTs(Math.max(afterTs, latestTs)).build();
    }

    public void writeSnapshot(StateSnapshot.Builder snapshot) {
        snapshot.addAllNextSequences(
                        shards.stream().map(LogShard::getNextSequence).toList())
                .addAllBatchRevocations(revocations)
                .addAllCuts(cutsByTs.values())
                .addAllTruncatedWriteTimestamps(Longs.asList(truncatedWriteTimestamps))
                .setLogSizeBytes(logSizeBytes);
    }

    private ShardRange.Builder advanceShard(ShardReport report) {
        int shardId = report.getShardId();
        LogShard shard = shards.get(shardId);
        long firstSequence = shard.getNextSequence();
        shards.set(
                shardId,
                shard.toBuilder()
                        .setSequencedIndex(report.getLastIndex())
                        .setSequencedTerm(report.getLastTerm())
                        .setNextSequence(report.getNextSequence())
                        .build());
        return ShardRange.newBuilder()
                .setShardId(shardId)
                .setAfterIndex(shard.getSequencedIndex())
                .setLastIndex(report.getLastIndex())
                .setLastTerm(report.getLastTerm())
                .setFirstSequence(firstSequence)
                .setRecordCount(report.getNextSequence() - firstSequence)
                .addAllRevokedDeadlines(revocations.stream()
                        .filter(revocation -> revocation.getShardId() == shardId)
                        .map(BatchRevocation::getCommitDeadlineTs)
                        .toList())
                .setPartitions(
                        report.getAfterIndex() > shard.getSequencedIndex()
                                ? encodeAllPartitions()
                                : report.getPartitions());
    }

    private ByteString encodeAllPartitions() {
        BitSet partitions = new BitSet();
        partitions.set(0, truncatedWriteTimestamps.length);
        return ByteString.copyFrom(partitions.toByteArray());
    }

    public void raisePartitionCount(int partitionCount) {
        truncatedWriteTimestamps = Arrays.copyOf(truncatedWriteTimestamps, partitionCount);
    }
}
