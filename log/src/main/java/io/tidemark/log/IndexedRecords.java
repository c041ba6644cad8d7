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
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;

/**
 * A serialized {@link RecordList} with the offsets of its operations. One scan serves every subscriber, whose slice is a
 * copy of byte ranges, so the log depends on no field of an operation but its partition. Immutable once built.
 */
final class IndexedRecords {
    private static final int INITIAL_CAPACITY = 64;
    private static final int INDEX_BYTES_PER_OPERATION = 3 * Integer.BYTES;
    private static final int INDEX_BYTES_PER_RECORD = 3 * Long.BYTES + Integer.BYTES;
    private static final long NO_DEADLINE = -1;

    private final ByteString bytes;
    private int recordCount;
    private long[] collectionIds = new long[INITIAL_CAPACITY];
    private long[] commitDeadlines = new long[INITIAL_CAPACITY];
    private long[] publishedTimestamps = new long[INITIAL_CAPACITY];
    /** For each record, the number of operations through it. */
    private int[] operationEnds = new int[INITIAL_CAPACITY];

    private int operationCount;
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
            operationEnds = Arrays.copyOf(operationEnds, 2 * recordCount);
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
        operationEnds[recordCount++] = operationCount;
    }

    private void indexOperation(CodedInputStream input, int offset) throws IOException {
        if (operationCount == partitions.length) {
            partitions = Arrays.copyOf(partitions, 2 * operationCount);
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

    /** Returns a {@link RecordList} in which a record without an operation in {@code selected} is empty. */
    ByteString selectPartitions(BitSet selected) throws IOException {
        return selectOperations(_ -> true, selected::get, false);
    }

    /** Returns a {@link RecordList} in which the records of other collections are empty. */
    ByteString selectCollection(long collectionId) throws IOException {
        return selectOperations(id -> id == collectionId, _ -> true, true);
    }

    private ByteString selectOperations(
            LongPredicate matchesCollection, IntPredicate matchesPartition, boolean keepsEmptyRecords)
            throws IOException {
        int[] recordSizes = new int[recordCount];
        int totalSize = 0;
        for (int record = 0; record < recordCount; record++) {
            int size = 0;
            if (matchesCollection.test(collectionIds[record])) {
                for (int operation = getOperationStart(record); operation < operationEnds[record]; operation++) {
                    size += matchesPartition.test(partitions[operation]) ? lengths[operation] : 0;
                }
                if (size > 0 || keepsEmptyRecords) {
                    size += CodedOutputStream.computeInt64Size(
                            WriteRecord.COLLECTION_ID_FIELD_NUMBER, collectionIds[record]);
                    if (commitDeadlines[record] != NO_DEADLINE) {
                        size += CodedOutputStream.computeInt64Size(
                                WriteRecord.COMMIT_DEADLINE_TS_FIELD_NUMBER, commitDeadlines[record]);
                    }
                    if (publishedTimestamps[record] != 0) {
                        size += CodedOutputStream.computeInt64Size(
                                WriteRecord.PUBLISHED_TS_FIELD_NUMBER, publishedTimestamps[record]);
                    }
                }
            }
            recordSizes[record] = size;
            totalSize += CodedOutputStream.computeUInt32Size(RecordList.RECORDS_FIELD_NUMBER, size) + size;
        }
        byte[] slice = new byte[totalSize];
        CodedOutputStream output = CodedOutputStream.newInstance(slice);
        ByteBuffer source = bytes.asReadOnlyByteBuffer();
        for (int record = 0; record < recordCount; record++) {
            output.writeTag(RecordList.RECORDS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(recordSizes[record]);
            if (recordSizes[record] == 0) {
                continue;
            }
            output.writeInt64(WriteRecord.COLLECTION_ID_FIELD_NUMBER, collectionIds[record]);
            if (commitDeadlines[record] != NO_DEADLINE) {
                output.writeInt64(WriteRecord.COMMIT_DEADLINE_TS_FIELD_NUMBER, commitDeadlines[record]);
            }
            if (publishedTimestamps[record] != 0) {
                output.writeInt64(WriteRecord.PUBLISHED_TS_FIELD_NUMBER, publishedTimestamps[record]);
            }
            for (int operation = getOperationStart(record); operation < operationEnds[record]; operation++) {
                if (matchesPartition.test(partitions[operation])) {
                    output.write(source.slice(source.position() + offsets[operation], lengths[operation]));
                }
            }
        }
        output.checkNoSpaceLeft();
        return UnsafeByteOperations.unsafeWrap(slice);
    }

    private int getOperationStart(int record) {
        return record == 0 ? 0 : operationEnds[record - 1];
    }
}
