package io.tidemark.index.segment;

import io.tidemark.index.spi.Rows;
import io.tidemark.index.stored.ValueReader;
import java.util.Iterator;
import java.util.List;

/** What writers and merges need from rows, beyond what components see. */
sealed interface RowTable extends Rows permits HeadRows, SegmentRows {
    /** The end timestamp of a row that no known operation has replaced or deleted. */
    long NOT_ENDED = Long.MAX_VALUE;

    long getEndTs(int row);

    /** Returns the key's newest row that committed at or below {@code timestamp}, or -1. */
    int findRow(DocumentKey key, long timestamp);

    /** Loads the keys' hash slots into the CPU cache, so that their misses overlap. Returns an arbitrary value. */
    long prefetchKeys(List<DocumentKey> batch);

    /** Returns the highest end timestamp if every row is ended, and otherwise {@link #NOT_ENDED}. */
    long getLastEndTs();

    int getAttributeSizeBytes(int row);

    /** Returns the results of {@link #getAttributes}, for a writer. */
    ValueReader getAttributeValues();

    /** Returns true if the key has a recorded operation above {@code timestamp}. */
    boolean hasOperationAfter(DocumentKey key, long timestamp);

    /** Returns false only if no key has a client version. */
    boolean hasVersions();

    /** Returns the last client version recorded here at or below {@code timestamp}, or {@link RowSource#NO_VERSION}. */
    long findVersion(DocumentKey key, long timestamp);

    /** Returns the ascending keys above {@code after} in its collection. Rows may be appended meanwhile. */
    Iterator<DocumentKey> iterateKeysAfter(DocumentKey after);

    /** Requires a row that is not ended, and an {@code endTs} at or above every earlier one in its end log. */
    void endRow(int row, long endTs);

    /** Returns the keys in ascending order. No row may be appended meanwhile. */
    Iterator<KeyEntry> iterateKeys();

    /** Returns the key's row that is not ended, or -1. */
    default int findLiveRow(DocumentKey key) {
        int row = findRow(key, Long.MAX_VALUE);
        return row >= 0 && getEndTs(row) == NOT_ENDED ? row : -1;
    }
}
