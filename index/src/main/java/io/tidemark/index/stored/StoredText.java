package io.tidemark.index.stored;

import com.google.protobuf.ByteString;

/** The text of each row of a head or a segment. */
@FunctionalInterface
public interface StoredText {
    /** Returns UTF-8 bytes that stay valid after the source is closed. */
    ByteString getText(int row);
}
