package io.tidemark.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.log.proto.RecordList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A serialized {@link RecordList} with the offsets of its operations. One scan serves every subscriber, whose slice is a
 * copy of byte ranges, so the log depends on no field of an operation but its partition. Immutable once built.
 */
final class IndexedRecords {
    private static final int INITIAL_CAPACITY = 64;
    private static final int INDEX_BYTES_PER_OPERATION = 4 * Integer.BYTES;
    private static final int INDEX_BYTES_PER_RECORD = 3 * Long.BYTES;
    private static final long NO_DEADLINE = -1;

    private final ByteString bytes;
    private int recordCount;
    private long[] collectionIds = new long[INITIAL_CAPACITY];
    private long[] commitDeadlines = new long[INITIAL_CAPACITY];
    private long[] publishedTimestamps = new long[INITIAL_CAPACITY];
    private int operationCount;
    private int[] recordPositions = new int[INITIAL_CAPACITY];
    private int[] partitions = new int[INITIAL_CAPACITY];
    // The byte range of each operation, including its tag and length prefix.
    private int[] offsets = new int[INITIAL_CAPACITY];
    private int[] lengths = new int[INITIAL_CAPACITY];

    IndexedRecords(ByteString bytes) throws IOException {
        this.bytes = bytes;
        CodedInputStream input = bytes.newCodedInput();
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            if (WireFormat.getTagFieldNumber(tag) == RecordList.RECORDS_FIELD_NUMBER) {
                indexRecord(input);
            } else {
                input.skipField(tag);
            }
        }
    }

    private void indexRecord(CodedInputStream input) throws IOException {
        if (recordCount == collectionIds.length) {
            collectionIds = Arrays.copyOf(collectionIds, 2 * recordCount);
            commitDeadlines = Arrays.copyOf(commitDeadlines, 2 * recordCount);
            publishedTimestamps = Arrays.copyOf(publishedTimestamps, 2 * recordCount);
        }
        commitDeadlines[recordCount] = NO_DEADLINE;
        int outerLimit = input.pushLimit(input.readRawVarint32());
        while (!input.isAtEnd()) {
            int offset = input.getTotalBytesRead();
            int tag = input.readTag();
            switch (WireFormat.getTagFieldNumber(tag)) {
                case WriteRecord.COLLECTION_ID_FIELD_NUMBER -> collectionIds[recordCount] = input.readInt64();
                case WriteRecord.COMMIT_DEADLINE_TS_FIELD_NUMBER -> commitDeadlines[recordCount] = input.readInt64();
                case WriteRecord.PUBLISHED_TS_FIELD_NUMBER -> publishedTimestamps[recordCount] = input.readInt64();
                case WriteRecord.OPERATIONS_FIELD_NUMBER -> indexOperation(input, offset);
                default -> input.skipField(tag);
            }
        }
        input.popLimit(outerLimit);
        recordCount++;
    }

    private void indexOperation(CodedInputStream input, int offset) throws IOException {
        if (operationCount == partitions.length) {
            partitions = Arrays.copyOf(partitions, 2 * operationCount);
            recordPositions = Arrays.copyOf(recordPositions, 2 * operationCount);
            offsets = Arrays.copyOf(offsets, 2 * operationCount);
            lengths = Arrays.copyOf(lengths, 2 * operationCount);
        }
        int outerLimit = input.pushLimit(input.readRawVarint32());
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            if (WireFormat.getTagFieldNumber(tag) == Operation.PARTITION_FIELD_NUMBER) {
                partitions[operationCount] = input.readInt32();
            } else {
                input.skipField(tag);
            }
        }
        input.popLimit(outerLimit);
        recordPositions[operationCount] = recordCount;
        offsets[operationCount] = offset;
        lengths[operationCount++] = input.getTotalBytesRead() - offset;
    }

    ByteString getBytes() {
        return bytes;
    }

    long getRetainedBytes() {
        return bytes.size()
                + (long) INDEX_BYTES_PER_OPERATION * partitions.length
                + (long) INDEX_BYTES_PER_RECORD * collectionIds.length;
    }

    /** Returns a {@link RecordList} of the operations in {@code selected}, without the records that have none. */
    ByteString selectPartitions(BitSet selected) throws IOException {
        Slice slice = new Slice();
        for (int operation = 0; operation < operationCount; operation++) {
            if (selected.get(partitions[operation])) {
                slice.addOperation(operation);
            }
        }
        return slice.serializeRecords();
    }

    /** Returns a {@link RecordList} of the records of one collection. */
    ByteString selectCollection(long collectionId) throws IOException {
        Slice slice = new Slice();
        int operation = 0;
        for (int position = 0; position < recordCount; position++) {
            boolean isSelected = collectionIds[position] == collectionId;
            if (isSelected) {
                slice.addRecord(position);
            }
            for (; operation < operationCount && recordPositions[operation] == position; operation++) {
                if (isSelected) {
                    slice.addOperation(operation);
                }
            }
        }
        return slice.serializeRecords();
    }

    /** Collects records and operations in their order in the batch. */
    private final class Slice {
        /** The complement of each record's position, followed by the indexes of its selected operations. */
        private int[] items = new int[8];

        private int itemCount;

        void addRecord(int position) {
            addItem(~position);
        }

        void addOperation(int operation) {
            if (itemCount == 0 || getPosition(items[itemCount - 1]) != recordPositions[operation]) {
                addRecord(recordPositions[operation]);
            }
            addItem(operation);
        }

        private int getPosition(int item) {
            return item < 0 ? ~item : recordPositions[item];
        }

        private void addItem(int item) {
            if (itemCount == items.length) {
                items = Arrays.copyOf(items, 2 * itemCount);
            }
            items[itemCount++] = item;
        }

        ByteString serializeRecords() throws IOException {
            int sizeBytes = 0;
            for (int index = 0; index < itemCount; index++) {
                if (items[index] < 0) {
                    int recordBytes = computeRecordBytes(index);
                    sizeBytes += CodedOutputStream.computeInt32Size(RecordList.POSITIONS_FIELD_NUMBER, ~items[index])
                            + CodedOutputStream.computeUInt32Size(RecordList.RECORDS_FIELD_NUMBER, recordBytes)
                            + recordBytes;
                }
            }
            byte[] slice = new byte[sizeBytes];
            CodedOutputStream output = CodedOutputStream.newInstance(slice);
            ByteBuffer source = bytes.asReadOnlyByteBuffer();
            for (int index = 0; index < itemCount; index++) {
                int item = items[index];
                if (item < 0) {
                    writeRecordHeader(output, ~item, computeRecordBytes(index));
                } else {
                    output.write(source.slice(source.position() + offsets[item], lengths[item]));
                }
            }
            output.checkNoSpaceLeft();
            return UnsafeByteOperations.unsafeWrap(slice);
        }

        private int computeRecordBytes(int itemIndex) {
            int position = ~items[itemIndex];
            int sizeBytes =
                    CodedOutputStream.computeInt64Size(WriteRecord.COLLECTION_ID_FIELD_NUMBER, collectionIds[position]);
            if (commitDeadlines[position] != NO_DEADLINE) {
                sizeBytes += CodedOutputStream.computeInt64Size(
                        WriteRecord.COMMIT_DEADLINE_TS_FIELD_NUMBER, commitDeadlines[position]);
            }
            if (publishedTimestamps[position] != 0) {
                sizeBytes += CodedOutputStream.computeInt64Size(
                        WriteRecord.PUBLISHED_TS_FIELD_NUMBER, publishedTimestamps[position]);
            }
            for (int index = itemIndex + 1; index < itemCount && items[index] >= 0; index++) {
                sizeBytes += lengths[items[index]];
            }
            return sizeBytes;
        }

        private void writeRecordHeader(CodedOutputStream output, int position, int recordBytes) throws IOException {
            output.writeInt32(RecordList.POSITIONS_FIELD_NUMBER, position);
            output.writeTag(RecordList.RECORDS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(recordBytes);
            output.writeInt64(WriteRecord.COLLECTION_ID_FIELD_NUMBER, collectionIds[position]);
            if (commitDeadlines[position] != NO_DEADLINE) {
                output.writeInt64(WriteRecord.COMMIT_DEADLINE_TS_FIELD_NUMBER, commitDeadlines[position]);
            }
            if (publishedTimestamps[position] != 0) {
                output.writeInt64(WriteRecord.PUBLISHED_TS_FIELD_NUMBER, publishedTimestamps[position]);
            }
        }
    }
}
