package io.tidemark.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.log.proto.Batch;
import io.tidemark.log.proto.BatchId;
import io.tidemark.log.proto.RecordList;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/** The encoding of batches, and the rules that writers and consumers share. Raft checksums entries and snapshots. */
final class LogFormat {
    static final int VERSION = 1;

    private LogFormat() {}

    static Batch buildBatch(BatchId id, long commitDeadlineTs, List<WriteRecord> records) {
        BitSet partitions = new BitSet();
        for (WriteRecord record : records) {
            record.getOperationsList().forEach(operation -> partitions.set(operation.getPartition()));
        }
        Batch.Builder batch = Batch.newBuilder().setListsAttributeGrowths(true);
        for (int offset = 0; offset < records.size(); offset++) {
            if (records.get(offset).hasAttributeGrowth()) {
                batch.addAttributeGrowths(
                        records.get(offset).getAttributeGrowth().toBuilder().setPosition(offset));
            }
        }
        return batch.setFormatVersion(VERSION)
                .setId(id)
                .setCommitDeadlineTs(commitDeadlineTs)
                .setRecordCount(records.size())
                .setPartitions(encodePartitions(partitions))
                .addAllCollectionIds(records.stream()
                        .map(WriteRecord::getCollectionId)
                        .distinct()
                        .toList())
                .setRecords(
                        RecordList.newBuilder().addAllRecords(records).build().toByteString())
                .build();
    }

    static void checkVersion(int formatVersion) {
        if (formatVersion != VERSION) {
            throw new IllegalStateException(
                    "The log has format_version " + formatVersion + ", but this build supports only " + VERSION);
        }
    }

    /** Parses without copying: the result's byte fields retain all of {@code bytes}. */
    static <T> T parseAliased(Parser<T> parser, ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        return parseMessage(parser, input);
    }

    static <T> T parseMessage(Parser<T> parser, CodedInputStream input) {
        try {
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException("The log contains a malformed message", exception);
        }
    }

    /** Returns the position in its batch of the record at {@code index}. */
    static int getPosition(RecordList records, int index) {
        return records.getPositionsCount() == 0 ? index : records.getPositions(index);
    }

    static ByteString encodePartitions(BitSet partitions) {
        return ByteString.copyFrom(partitions.toByteArray());
    }

    static BitSet decodePartitions(ByteString partitions) {
        return BitSet.valueOf(partitions.asReadOnlyByteBuffer());
    }

    static LogShard getShard(ClusterView view, int shardId) {
        return view.getLogShards().stream()
                .filter(shard -> shard.getId() == shardId)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("The cluster view has no log shard " + shardId));
    }

    /** Returns the highest timestamp at which {@code record} may commit in a batch with {@code batchDeadlineTs}. */
    static long getCommitDeadlineTs(WriteRecord record, long batchDeadlineTs) {
        return record.hasCommitDeadlineTs() ? Math.min(record.getCommitDeadlineTs(), batchDeadlineTs) : batchDeadlineTs;
    }

    static boolean isRevoked(ShardRange range, long batchDeadlineTs) {
        return range.getRevokedDeadlinesList().contains(batchDeadlineTs);
    }

    static boolean hasPatchConflict(ShardRange range, long commitTs) {
        return Collections.binarySearch(range.getConflictTimestampsList(), commitTs) >= 0;
    }

    /**
     * Returns true if the collection lost the name that the client wrote to before {@code commitTs}, by a drop or by its
     * publication under another name. {@code view} must include the cut that contains {@code commitTs}.
     */
    static boolean hasLostName(ClusterView view, WriteRecord record, long commitTs) {
        for (long publishedTs : view.listPublishedTimestamps(record.getCollectionId())) {
            if (record.getPublishedTs() < publishedTs && publishedTs < commitTs) {
                return true;
            }
        }
        long droppedTs = view.getDroppedTs(record.getCollectionId());
        return droppedTs != 0 && commitTs > droppedTs;
    }

    /**
     * Returns true if the collection has lost that name by now. Unlike {@link #hasLostName}, this holds for ever: a view has the
     * timestamp of a drop or a publication only until the log is truncated some minutes above it.
     */
    static boolean isNameLost(ClusterView view, WriteRecord record) {
        Collection collection = view.findCollectionById(record.getCollectionId());
        return collection == null
                ? view.isCollectionDropped(record.getCollectionId())
                : record.getPublishedTs() < collection.getPublishedTs();
    }

    static TidemarkException createLostNameFailure() {
        return new TidemarkException(
                ErrorCode.COLLECTION_NOT_FOUND, "The collection was dropped or renamed before the write committed");
    }
}
