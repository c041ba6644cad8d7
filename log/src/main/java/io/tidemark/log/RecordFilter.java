package io.tidemark.log;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.log.ShardState.EntrySummary;
import io.tidemark.log.proto.RecordList;
import io.tidemark.log.proto.StreamRequest;
import java.io.IOException;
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

    /** Returns a serialized {@link RecordList} of the records that the filter selects. */
    ByteString selectRecords(EntrySummary entry, IndexedRecords records) throws IOException;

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
        public ByteString selectRecords(EntrySummary entry, IndexedRecords records) throws IOException {
            BitSet otherPartitions = (BitSet) entry.partitions().clone();
            otherPartitions.andNot(partitions);
            return otherPartitions.isEmpty() ? records.getBytes() : records.selectPartitions(partitions);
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
        public ByteString selectRecords(EntrySummary entry, IndexedRecords records) throws IOException {
            return entry.collectionIds().length == 1 ? records.getBytes() : records.selectCollection(collectionId);
        }
    }
}
