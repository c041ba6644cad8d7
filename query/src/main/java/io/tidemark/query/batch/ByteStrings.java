package io.tidemark.query.batch;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.List;

/** Joins serialized messages, which concatenates their lists. */
public final class ByteStrings {
    private ByteStrings() {}

    /** Copies into one array. {@link ByteString#concat} builds a tree, which each serialization would traverse. */
    public static ByteString concatenateParts(List<ByteString> parts) {
        int sizeBytes = 0;
        for (int index = 0; index < parts.size(); index++) {
            sizeBytes = Math.addExact(sizeBytes, parts.get(index).size());
        }
        ByteBuffer buffer = ByteBuffer.allocate(sizeBytes);
        for (int index = 0; index < parts.size(); index++) {
            parts.get(index).copyTo(buffer);
        }
        return UnsafeByteOperations.unsafeWrap(buffer.array());
    }
}
