package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.log.proto.RecordList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IndexedRecordsTest {
    private static final int PARTITION_COUNT = 200;

    @Test
    void slicesEqualFilteredRecordsWithEveryFieldIntact() throws IOException {
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            List<WriteRecord> records = IntStream.range(0, random.nextInt(100))
                    .mapToObj(_ -> buildRecord(random))
                    .toList();
            BitSet partitions = new BitSet();
            random.ints(random.nextInt(100), 0, PARTITION_COUNT).forEach(partitions::set);
            ByteString bytes =
                    RecordList.newBuilder().addAllRecords(records).build().toByteString();
            // The records are a part of a larger array, as they are in a Raft entry.
            IndexedRecords indexed = new IndexedRecords(ByteString.copyFrom(
                            ByteString.copyFromUtf8("x").concat(bytes).toByteArray())
                    .substring(1));

            assertThat(expandSlice(indexed.selectPartitions(partitions), records.size()))
                    .as("seed %d", seed)
                    .isEqualTo(records.stream()
                            .map(record -> selectPartitions(record, partitions))
                            .toList());
            assertThat(expandSlice(indexed.selectCollection(100), records.size()))
                    .as("seed %d", seed)
                    .isEqualTo(records.stream()
                            .map(record -> record.getCollectionId() == 100 ? record : WriteRecord.getDefaultInstance())
                            .toList());
        }
    }

    /** Returns the default instance at each position that the slice omits. */
    private static List<WriteRecord> expandSlice(ByteString bytes, int recordCount) throws IOException {
        RecordList slice = RecordList.parseFrom(bytes);
        assertThat(slice.getRecordsList()).doesNotContain(WriteRecord.getDefaultInstance());
        assertThat(slice.getPositionsList()).isSorted().doesNotHaveDuplicates().hasSize(slice.getRecordsCount());
        List<WriteRecord> records = new ArrayList<>(Collections.nCopies(recordCount, WriteRecord.getDefaultInstance()));
        for (int index = 0; index < slice.getRecordsCount(); index++) {
            records.set(LogFormat.getPosition(slice, index), slice.getRecords(index));
        }
        return records;
    }

    private static WriteRecord selectPartitions(WriteRecord record, BitSet partitions) {
        List<Operation> operations = record.getOperationsList().stream()
                .filter(operation -> partitions.get(operation.getPartition()))
                .toList();
        return operations.isEmpty()
                ? WriteRecord.getDefaultInstance()
                : record.toBuilder()
                        .clearOperations()
                        .addAllOperations(operations)
                        .build();
    }

    private static WriteRecord buildRecord(Random random) {
        WriteRecord.Builder record = WriteRecord.newBuilder()
                .setCollectionId(100L * random.nextInt(1, 4))
                .setPublishedTs(1_000L * random.nextInt(3));
        for (int count = random.nextInt(5); count > 0; count--) {
            record.addOperations(Operation.newBuilder()
                    .setPartition(random.nextInt(PARTITION_COUNT))
                    .setId(drawBytes(random))
                    .setText(drawBytes(random))
                    .setAttributes(drawBytes(random))
                    .setVector(drawBytes(random))
                    .setVersion(random.nextInt(2))
                    .setIsPatch(random.nextBoolean())
                    .setAnalyzer(AnalyzerKind.ENGLISH)
                    .setVectorDimensionCount(random.nextInt(1537))
                    .setUnknownFields(UnknownFieldSet.newBuilder()
                            .addField(
                                    99,
                                    UnknownFieldSet.Field.newBuilder()
                                            .addVarint(7)
                                            .build())
                            .build()));
        }
        return record.build();
    }

    private static ByteString drawBytes(Random random) {
        byte[] bytes = new byte[random.nextInt(200)];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }
}
