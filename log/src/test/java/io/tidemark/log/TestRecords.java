package io.tidemark.log;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.WriteRecord;

final class TestRecords {
    private TestRecords() {}

    /** Returns a record with one upsert in each of {@code partitions}. */
    static WriteRecord buildRecord(long collectionId, String id, int textBytes, int... partitions) {
        WriteRecord.Builder record = WriteRecord.newBuilder().setCollectionId(collectionId);
        for (int partition : partitions) {
            record.addOperations(Operation.newBuilder()
                    .setPartition(partition)
                    .setId(ByteString.copyFromUtf8(id))
                    .setText(ByteString.copyFrom(new byte[textBytes])));
        }
        return record.build();
    }
}
