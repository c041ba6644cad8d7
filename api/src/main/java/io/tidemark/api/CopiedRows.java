package io.tidemark.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.StoredDocument;
import java.nio.ByteOrder;

/**
 * A row that a reindex copies through the log becomes visible at the copy's timestamp, but clients see its original {@code
 * commit_ts}. That is a prefix of its serialized {@link Attributes}, which merges keep and a patch or an upsert removes. See
 * {@code journal/reindex.md}.
 */
public final class CopiedRows {
    private static final byte TAG = (Attributes.ORIGINAL_COMMIT_TS_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_FIXED64;
    private static final int PREFIX_BYTES = 1 + Long.BYTES;

    private CopiedRows() {}

    public static ByteString addPrefix(ByteString attributes, long originalCommitTs) {
        return Attributes.newBuilder()
                .setOriginalCommitTs(originalCommitTs)
                .build()
                .toByteString()
                .concat(attributes);
    }

    public static boolean hasPrefix(ByteString attributes) {
        return !attributes.isEmpty() && attributes.byteAt(0) == TAG;
    }

    public static ByteString removePrefix(ByteString attributes) {
        return hasPrefix(attributes) ? attributes.substring(PREFIX_BYTES) : attributes;
    }

    /** Returns 0 if the row is not a copy. */
    public static long getOriginalCommitTs(ByteString attributes) {
        return hasPrefix(attributes)
                ? attributes
                        .substring(1, PREFIX_BYTES)
                        .asReadOnlyByteBuffer()
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .getLong()
                : 0;
    }

    public static long getClientCommitTs(StoredDocument document) {
        return document.getOriginalCommitTs() != 0 ? document.getOriginalCommitTs() : document.getCommitTs();
    }
}
