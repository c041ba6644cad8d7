package io.tidemark.index.vector;

import com.google.protobuf.ByteString;

/**
 * One document version, visible in [commitTs, endTs).
 *
 * @param attribute the value that range filters test
 */
@SuppressWarnings("ArrayRecordComponent")
record TestDocument(long collectionId, int number, byte[] vector, int attribute, long commitTs, long endTs) {
    /** Ids sort like numbers. */
    static ByteString formatId(int number) {
        return ByteString.copyFromUtf8(Integer.toString(1_000_000_000 + number));
    }

    boolean isVisible(long snapshotTs) {
        return commitTs <= snapshotTs && snapshotTs < endTs;
    }
}
