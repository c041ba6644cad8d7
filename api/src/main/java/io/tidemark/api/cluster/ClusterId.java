package io.tidemark.api.cluster;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;

/**
 * Names a cluster in RPCs, data directories, the object store and pins. It is a hash of the random key in the
 * controllers' first Raft entry, so controllers that start again without their state cannot keep it.
 */
public record ClusterId(String text) {
    public static final String REGEX = "[0-9a-f]{16}";

    /** Used between empty controllers until their first entry commits. */
    public static final ClusterId UNASSIGNED = new ClusterId("0".repeat(16));

    public ClusterId {
        if (!text.matches(REGEX)) {
            throw new IllegalArgumentException("A cluster id must match " + REGEX + ", but is '" + text + "'");
        }
    }

    public static ClusterId fromCursorKey(ByteString cursorKey) {
        return new ClusterId(
                Hashing.sha256().hashBytes(cursorKey.toByteArray()).toString().substring(0, 16));
    }

    @Override
    public String toString() {
        return text;
    }
}
