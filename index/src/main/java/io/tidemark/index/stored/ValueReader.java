package io.tidemark.index.stored;

import org.apache.lucene.util.BytesRefBuilder;

/** One byte string of each row of a head or a segment. Not thread-safe. */
public interface ValueReader {
    /** Replaces the content of {@code destination} with the row's value. */
    void copyValue(int row, BytesRefBuilder destination);
}
