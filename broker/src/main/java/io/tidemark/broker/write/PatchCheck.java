package io.tidemark.broker.write;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tidemark.api.AttributePatches;
import io.tidemark.api.proto.AttributeGrowth;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.WriteRecord;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * What a read of the documents that a request patches has found. Sizes are as in {@link AttributePatches#measureSize}.
 *
 * @param maxResultSize the largest size after its patch of a document for which {@link #isLarge} is true, or 0
 * @param patchedRowBytes as in {@link WriteCost#fromRecord}
 */
record PatchCheck(long snapshotTs, int maxResultSize, long patchedRowBytes) {
    static final PatchCheck NO_PATCHES = new PatchCheck(0, 0, 0);

    /** Every patch leaves room for a document of this size, so that the sequencer need not know of ordinary upserts. */
    private static final int RESERVED_SIZE = 1 << 14;
    /** A hash takes two bytes as a varint. */
    private static final int ID_HASH_COUNT = 1 << 14;

    /** Returns false only if the size is within the reserved one. A small integer of an array takes one byte. */
    static boolean isLarge(ByteString attributes) {
        return attributes.size() > RESERVED_SIZE;
    }

    /** Sets the record's {@link AttributeGrowth}, if it has any. */
    void describeGrowth(WriteRecord.Builder record) {
        SortedSet<Integer> idHashes = new TreeSet<>();
        int maxAddedSize = 0;
        int resultSize = maxResultSize;
        for (Operation operation : record.getOperationsList()) {
            if (!operation.getIsPatch() && !isLarge(operation.getAttributes())) {
                continue;
            }
            int size = AttributePatches.measureSize(
                    AttributePatches.applyPatch(ByteString.EMPTY, operation.getAttributes()));
            if (operation.getIsPatch()) {
                resultSize = Math.max(resultSize, RESERVED_SIZE + size);
            } else if (size <= RESERVED_SIZE) {
                continue;
            }
            maxAddedSize = Math.max(maxAddedSize, size);
            idHashes.add(Math.floorMod(
                    Hashing.murmur3_32_fixed()
                            .hashBytes(operation.getId().asReadOnlyByteBuffer())
                            .asInt(),
                    ID_HASH_COUNT));
        }
        if (!idHashes.isEmpty()) {
            record.setAttributeGrowth(AttributeGrowth.newBuilder()
                    .setCollectionId(record.getCollectionId())
                    .addAllIdHashes(idHashes)
                    .setSize(maxAddedSize)
                    .setCheckedTs(snapshotTs)
                    .setHeadroom(AttributePatches.MAX_PATCHED_VALUE_COUNT - resultSize));
        }
    }
}
