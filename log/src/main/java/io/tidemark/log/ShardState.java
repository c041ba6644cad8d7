package io.tidemark.log;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.log.proto.AppendReply;
import io.tidemark.log.proto.Batch;
import io.tidemark.log.proto.BatchId;
import io.tidemark.log.proto.ShardSnapshot;
import io.tidemark.log.proto.ShardSnapshot.AcceptedBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one shard: record numbering, deduplication and an index of the uncompacted entries.
 * Thread-safe.
 *
 * <p>A batch whose deadline is {@link #DEDUPLICATION_WINDOW_MICROS} below the highest one in the log is ignored. So
 * only newer batch ids have to be remembered, and the outcome of an entry depends on the log alone.
 */
final class ShardState {
    static final long DEDUPLICATION_WINDOW_MICROS = 60_000_000;
    /** A member that receives no cuts would otherwise report all entries since the last one, after each entry. */
    private static final int MAX_REPORT_ENTRY_COUNT = 1024;

    /**
     * One applied entry.
     *
     * @param recordCount zero if the entry was a duplicate or expired
     * @param maxDeadlineTs the highest commit deadline through this entry
     * @param batchFloorTs the highest {@code batch_floor_ts} through this entry
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared; a list would box an id for each collection and entry.
    record EntrySummary(
            long term,
            long index,
            long firstSequence,
            int recordCount,
            int sizeBytes,
            long writerId,
            long batchNumber,
            long commitDeadlineTs,
            long maxDeadlineTs,
            long builtTs,
            long batchFloorTs,
            BitSet partitions,
            long[] collectionIds) {
        long getNextSequence() {
            return firstSequence + recordCount;
        }

        EntrySummary shiftSequence(long offset) {
            return new EntrySummary(
                    term,
                    index,
                    firstSequence + offset,
                    recordCount,
                    sizeBytes,
                    writerId,
                    batchNumber,
                    commitDeadlineTs,
                    maxDeadlineTs,
                    builtTs,
                    batchFloorTs,
                    partitions,
                    collectionIds);
        }

        AcceptedBatch toAcceptedBatch() {
            return AcceptedBatch.newBuilder()
                    .setId(BatchId.newBuilder().setWriterId(writerId).setNumber(batchNumber))
                    .setCommitDeadlineTs(commitDeadlineTs)
                    .setFirstSequence(firstSequence)
                    .build();
        }
    }

    /** The state as of the entry {@code (term, index)}. */
    record Checkpoint(long term, long index, ShardSnapshot snapshot) {}

    private final List<EntrySummary> entries = new ArrayList<>();
    private final LinkedHashMap<BatchId, AcceptedBatch> acceptedBatches = new LinkedHashMap<>();
    private final UnsequencedGrowths growths = new UnsequencedGrowths();
    private Checkpoint base = new Checkpoint(0, -1, ShardSnapshot.getDefaultInstance());
    private long nextSequence;
    private long maxDeadlineTs;
    private long writerTruncatedIndex = -1;

    synchronized AppendReply applyBatch(long term, long index, Batch batch) {
        LogFormat.checkVersion(batch.getFormatVersion());
        maxDeadlineTs = Math.max(maxDeadlineTs, batch.getCommitDeadlineTs());
        if (batch.hasTruncatedIndex()) {
            writerTruncatedIndex = batch.getTruncatedIndex();
        }
        boolean isExpired = isExpired(batch.getCommitDeadlineTs(), maxDeadlineTs);
        boolean isNew = !isExpired && !acceptedBatches.containsKey(batch.getId());
        EntrySummary entry = new EntrySummary(
                term,
                index,
                nextSequence,
                isNew ? batch.getRecordCount() : 0,
                batch.getRecords().size(),
                batch.getId().getWriterId(),
                batch.getId().getNumber(),
                batch.getCommitDeadlineTs(),
                maxDeadlineTs,
                batch.getBuiltTs(),
                Math.max(findBatchFloorTs(Long.MAX_VALUE), batch.getBatchFloorTs()),
                isNew ? LogFormat.decodePartitions(batch.getPartitions()) : new BitSet(0),
                isNew
                        ? batch.getCollectionIdsList().stream()
                                .mapToLong(Long::longValue)
                                .toArray()
                        : new long[0]);
        entries.add(entry);
        nextSequence = entry.getNextSequence();
        if (isNew) {
            acceptedBatches.put(batch.getId(), entry.toAcceptedBatch());
            growths.addBatch(index, entry.firstSequence(), batch);
        }
        while (!acceptedBatches.isEmpty()
                && isExpired(acceptedBatches.firstEntry().getValue().getCommitDeadlineTs(), maxDeadlineTs)) {
            acceptedBatches.pollFirstEntry();
        }
        return isExpired
                ? AppendReply.newBuilder()
                        .setOutcome(AppendReply.Outcome.EXPIRED)
                        .build()
                : findBatch(batch.getId());
    }

    /**
     * Makes the record numbering agree with the cuts, and returns the correction. It is 0 unless this member, or the one
     * whose snapshot it has, applied entries that never committed; see {@code journal/bugs/stale-entries-below-snapshot.md}.
     */
    synchronized long adoptNumbering(LogShard shard) {
        int entryCount = countEntriesThrough(shard.getSequencedIndex());
        long lastIndex =
                entryCount == 0 ? base.index() : entries.get(entryCount - 1).index();
        long offset = shard.getNextSequence()
                - (entryCount < entries.size() ? entries.get(entryCount).firstSequence() : nextSequence);
        if (lastIndex != shard.getSequencedIndex() || offset == 0) {
            return 0;
        }
        UnaryOperator<AcceptedBatch> shift = batch -> batch.toBuilder()
                .setFirstSequence(batch.getFirstSequence() + offset)
                .build();
        nextSequence += offset;
        entries.replaceAll(entry -> entry.shiftSequence(offset));
        acceptedBatches.replaceAll((_, batch) -> shift.apply(batch));
        base = new Checkpoint(
                base.term(),
                base.index(),
                base.snapshot().toBuilder()
                        .setNextSequence(base.snapshot().getNextSequence() + offset)
                        .clearBatches()
                        .addAllBatches(base.snapshot().getBatchesList().stream()
                                .map(shift)
                                .toList())
                        .build());
        return offset;
    }

    synchronized AppendReply findBatch(BatchId id) {
        AcceptedBatch batch = acceptedBatches.get(id);
        return batch == null
                ? AppendReply.newBuilder()
                        .setAppliedIndex(getAppliedIndex())
                        .setMaxDeadlineTs(maxDeadlineTs)
                        .build()
                : AppendReply.newBuilder()
                        .setOutcome(AppendReply.Outcome.APPLIED)
                        .setFirstSequence(batch.getFirstSequence())
                        .build();
    }

    synchronized long getAppliedIndex() {
        return entries.isEmpty() ? base.index() : entries.getLast().index();
    }

    /** Returns the highest {@code batch_floor_ts} of the applied entries through {@code index}, and of the compacted ones. */
    synchronized long findBatchFloorTs(long index) {
        int entryCount = countEntriesThrough(index);
        return entryCount == 0
                ? base.snapshot().getBatchFloorTs()
                : entries.get(entryCount - 1).batchFloorTs();
    }

    /** Returns up to {@code limit} entries above {@code afterIndex}, or null if some were compacted. */
    synchronized @Nullable List<EntrySummary> listEntries(long afterIndex, int limit) {
        if (afterIndex < base.index()) {
            return null;
        }
        int start = countEntriesThrough(afterIndex);
        return List.copyOf(entries.subList(start, start + Math.min(limit, entries.size() - start)));
    }

    /** Reports the first applied entries above {@code sequencedIndex}, or returns null if there is none. */
    synchronized @Nullable ShardReport buildReport(int shardId, long sequencedIndex) {
        if (entries.isEmpty() || entries.getLast().index() <= sequencedIndex) {
            return null;
        }
        BitSet partitions = new BitSet();
        ShardReport.Builder report = ShardReport.newBuilder().setMinBuiltTs(Long.MAX_VALUE);
        int start = countEntriesThrough(sequencedIndex);
        List<EntrySummary> reported = entries.subList(start, Math.min(entries.size(), start + MAX_REPORT_ENTRY_COUNT));
        EntrySummary last = reported.getLast();
        for (EntrySummary entry : reported) {
            partitions.or(entry.partitions());
            report.addEntrySizes(entry.sizeBytes());
            // The files also have the records of a duplicate or expired batch.
            if (entry.sizeBytes() > 0) {
                report.setMinBuiltTs(Math.min(report.getMinBuiltTs(), entry.builtTs()));
            }
            for (long collectionId : entry.collectionIds()) {
                report.putNextSequenceByCollection(collectionId, entry.getNextSequence());
            }
        }
        return report.setShardId(shardId)
                .addAllAttributeGrowths(growths.listGrowths(sequencedIndex, last.index()))
                .setLastIndex(last.index())
                .setLastTerm(last.term())
                .setNextSequence(last.getNextSequence())
                .setAfterIndex(Math.max(sequencedIndex, base.index()))
                .setPartitions(LogFormat.encodePartitions(partitions))
                .build();
    }

    /**
     * Returns the last entry that the controllers have released. If {@code shard} is far behind the log, this node receives no
     * cuts, and the writer of the latest batch has a newer view.
     */
    synchronized long findTruncatedIndex(LogShard shard) {
        return getAppliedIndex() - shard.getSequencedIndex() > MAX_REPORT_ENTRY_COUNT
                ? Math.max(shard.getTruncatedIndex(), writerTruncatedIndex)
                : shard.getTruncatedIndex();
    }

    /** Returns the state as of the last entry through {@code throughIndex}, or null if that is already compacted. */
    synchronized @Nullable Checkpoint buildCheckpoint(long throughIndex) {
        List<EntrySummary> prefix = entries.subList(0, countEntriesThrough(throughIndex));
        if (prefix.isEmpty()) {
            return null;
        }
        EntrySummary last = prefix.getLast();
        List<AcceptedBatch> batches = Stream.concat(
                        base.snapshot().getBatchesList().stream(),
                        prefix.stream().filter(entry -> entry.recordCount() > 0).map(EntrySummary::toAcceptedBatch))
                .filter(batch -> !isExpired(batch.getCommitDeadlineTs(), last.maxDeadlineTs()))
                .toList();
        return new Checkpoint(
                last.term(),
                last.index(),
                ShardSnapshot.newBuilder()
                        .setFormatVersion(LogFormat.VERSION)
                        .setNextSequence(last.getNextSequence())
                        .setMaxDeadlineTs(last.maxDeadlineTs())
                        .setBatchFloorTs(last.batchFloorTs())
                        .addAllBatches(batches)
                        .build());
    }

    synchronized void discardGrowths(long sequencedIndex) {
        growths.discardGrowths(sequencedIndex);
    }

    synchronized void discardEntries(Checkpoint checkpoint) {
        // Raft may have installed a newer snapshot since the checkpoint was built.
        if (checkpoint.index() > base.index()) {
            entries.subList(0, countEntriesThrough(checkpoint.index())).clear();
            growths.discardGrowths(checkpoint.index());
            base = checkpoint;
        }
    }

    synchronized void restoreSnapshot(long term, long index, ByteString state) {
        ShardSnapshot snapshot = LogFormat.parseAliased(ShardSnapshot.parser(), state);
        LogFormat.checkVersion(snapshot.getFormatVersion());
        base = new Checkpoint(term, index, snapshot);
        nextSequence = snapshot.getNextSequence();
        maxDeadlineTs = snapshot.getMaxDeadlineTs();
        entries.clear();
        growths.discardGrowths(Long.MAX_VALUE);
        acceptedBatches.clear();
        snapshot.getBatchesList().forEach(batch -> acceptedBatches.put(batch.getId(), batch));
    }

    static boolean isExpired(long commitDeadlineTs, long maxDeadlineTs) {
        return commitDeadlineTs + DEDUPLICATION_WINDOW_MICROS <= maxDeadlineTs;
    }

    private int countEntriesThrough(long index) {
        int low = 0;
        int high = entries.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (entries.get(middle).index() <= index) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
