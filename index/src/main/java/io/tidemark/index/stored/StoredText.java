package io.tidemark.index.stored;

import com.google.protobuf.ByteString;

/** The text and the client's vector of each row of a head or a segment. Results stay valid after it is closed. */
public interface StoredText {
    /** Returns UTF-8 bytes. */
    ByteString getText(int row);

    /** Returns little-endian float32 components, or no bytes if the document has no vector. */
    ByteString getVector(int row);

    ValueReader getTexts();

    ValueReader getVectors();

    /** Returns the size of the text and the vector, without reading them. */
    int getSizeBytes(int row);
}
