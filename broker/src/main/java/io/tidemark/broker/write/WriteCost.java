package io.tidemark.broker.write;

import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.WriteRecord;
import java.util.HashMap;
import java.util.Map;

/** The work that one write request causes on the readers, in bytes. */
record WriteCost(WriteFlow flow, Map<Integer, Long> bytesByPartition) {
    /** About 100 support tickets. */
    static final long MIN_BULK_BYTES = 64 << 10;

    /** The key lookup and the row of an operation, which even a delete has. */
    private static final long OPERATION_BYTES = 128;

    /** @param patchedRowBytes the mean size of the stored documents, which a patch indexes again */
    static WriteCost fromRecord(WriteRecord record, long patchedRowBytes) {
        Map<Integer, Long> bytesByPartition = new HashMap<>();
        long totalBytes = 0;
        for (Operation operation : record.getOperationsList()) {
            long bytes =
                    OPERATION_BYTES + operation.getSerializedSize() + (operation.getIsPatch() ? patchedRowBytes : 0);
            bytesByPartition.merge(operation.getPartition(), bytes, Long::sum);
            totalBytes += bytes;
        }
        return new WriteCost(new WriteFlow(record.getCollectionId(), totalBytes >= MIN_BULK_BYTES), bytesByPartition);
    }
}
