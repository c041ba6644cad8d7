package io.tidemark.index.keyword;

import com.google.protobuf.ByteString;
import io.tidemark.index.spi.RowVersion;

/** A document version with a text. */
record Version(long collectionId, ByteString id, String text, int attribute, long commitTs, long endTs)
        implements RowVersion {}
