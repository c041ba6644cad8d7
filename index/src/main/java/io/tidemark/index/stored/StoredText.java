package io.tidemark.index.stored;

import com.google.protobuf.ByteString;
import org.apache.lucene.util.BytesRefBuilder;

/** The text and the client's vector of each row of a head or a segment. Results stay valid after it is closed. */
public interface StoredText {
    /** Returns UTF-8 bytes. */
    ByteString getText(int row);

    /** Returns little-endian float32 components, or no bytes if the document has no vector. */
    ByteString getVector(int row);

    /** As {@link #getText}, without allocating. */
    void copyText(int row, BytesRefBuilder destination);

    /** As {@link #getVector}, without allocating. */
 void copyVector(int row, BytesRefBuilder destination);

/** Returns the size of the text and the vector, without reading them. */
    int getSizeBytes(int row);
}
