package io.tidemark.log;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.log.ShardState.EntrySummary;
import io.tidemark.log.proto.RecordList;
import io.tidemark.log.proto.StreamRequest;
import java.util.BitSet;

/** The part of the log that one consumer reads. */
sealed interface RecordFilter {
    static RecordFilter fromRequest(StreamRequest request) {
        return request.hasCollectionId()
                ? new ByCollection(request.getCollectionId())
                : new ByPartitions(LogFormat.decodePartitions(request.getPartitions()));
    }

    StreamRequest.Builder toRequest();

    /** Returns false only if the range has no selected record. */
    boolean matchesRange(ShardRange range);

    boolean matchesEntry(EntrySummary entry);

    boolean matchesWholeEntry(EntrySummary entry);

    /** Returns the selected part of {@code record}, or the default instance if there is none. */
    WriteRecord selectRecord(WriteRecord record);

    /** Filters the serialized {@link RecordList} of {@code entry}. */
    default ByteString selectRecords(EntrySummary entry, ByteString records) {
        if (matchesWholeEntry(entry)) {
            return records;
        }
        RecordList.Builder selected = RecordList.newBuilder();
        for (WriteRecord record :
                LogFormat.parseAliased(RecordList.parser(), records).getRecordsList()) {
            selected.addRecords(selectRecord(record));
        }
        return selected.build().toByteString();
    }

    /** Selects the operations of some partitions, for a subscription. */
    record ByPartitions(BitSet partitions) implements RecordFilter {
        @Override
        public StreamRequest.Builder toRequest() {
            return StreamRequest.newBuilder().setPartitions(LogFormat.encodePartitions(partitions));
        }

        @Override
        public boolean matchesRange(ShardRange range) {
            return range.getRecordCount() > 0
                    && partitions.intersects(LogFormat.decodePartitions(range.getPartitions()));
        }

        @Override
        public boolean matchesEntry(EntrySummary entry) {
            return partitions.intersects(entry.partitions());
        }

        @Override
        public boolean matchesWholeEntry(EntrySummary entry) {
            return entry.partitions().stream().allMatch(partitions::get);
        }

        @Override
        public WriteRecord selectRecord(WriteRecord record) {
            WriteRecord.Builder selected = WriteRecord.newBuilder().setCollectionId(record.getCollectionId());
            for (Operation operation : record.getOperationsList()) {
                if (partitions.get(operation.getPartition())) {
                    selected.addOperations(operation);
                }
            }
            return selected.getOperationsCount() == 0 ? WriteRecord.getDefaultInstance() : selected.build();
        }
    }

    /** Selects the records of one collection, including those without operations, for one page of changes. */
    record ByCollection(long collectionId) implements RecordFilter {
        @Override
        public StreamRequest.Builder toRequest() {
            return StreamRequest.newBuilder().setCollectionId(collectionId).setIsSinglePage(true);
        }

        @Override
        public boolean matchesRange(ShardRange range) {
            return range.getRecordCount() > 0;
        }

        @Override
        public boolean matchesEntry(EntrySummary entry) {
            return Longs.contains(entry.collectionIds(), collectionId);
        }

        @Override
        public boolean matchesWholeEntry(EntrySummary entry) {
            return entry.collectionIds().length == 1 && matchesEntry(entry);
        }

        @Override
        public WriteRecord selectRecord(WriteRecord record) {
            return record.getCollectionId() == collectionId ? record : WriteRecord.getDefaultInstance();
        }
    }
}
