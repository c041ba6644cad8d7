package io.tidemark.index.vector;

import com.google.protobuf.ByteString;
import io.tidemark.index.spi.RowVersion;

/** A document version with a vector. */
@SuppressWarnings("ArrayRecordComponent")
record TestDocument(long collectionId, int number, byte[] vector, int attribute, long commitTs, long endTs)
        implements RowVersion {
    /** Ids sort like numbers. */
    static ByteString formatId(int number) {
        return ByteString.copyFromUtf8(Integer.toString(1_000_000_000 + number));
    }

    @Override
    public ByteString id() {
        return formatId(number);
    }
}
