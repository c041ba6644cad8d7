package io.tidemark.index.vector;

import io.tidemark.index.spi.Rows.RowRange;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The searchable vectors of one head or segment. */
public final class VectorIndex {
    private final boolean sortedByCollection;
    private final Map<RowRange, InvertedLists> listsByRange;
    private final Map<Long, FloatTable> floatTables;
    private volatile VectorStorage storage;

    VectorIndex(
            VectorStorage storage,
            boolean sortedByCollection,
            Map<RowRange, InvertedLists> listsByRange,
            Map<Long, FloatTable> floatTables) {
        this.floatTables = floatTables;
        this.listsByRange = listsByRange;
        this.storage = storage;
        this.sortedByCollection = sortedByCollection;
    }

    /** Returns storage that holds every row that was published before this call. */
    VectorStorage getStorage() {
        return storage;
    }

    void setStorage(VectorStorage storage) {
        this.storage = storage;
    }

    /** Returns null unless {@code range} is a large collection of a segment. */
    @Nullable
    InvertedLists findLists(RowRange range) {
        return listsByRange.get(range);
    }

    boolean hasFloatTables() {
        return !floatTables.isEmpty();
    }

    /** Returns null unless the collection has client vectors and a row here. It holds every row published so far. */
    @Nullable
    FloatTable findFloatTable(long collectionId) {
        return floatTables.get(collectionId);
    }

    /** Returns false for a head, where a collection's row range includes rows of other collections. */
    boolean isSortedByCollection() {
        return sortedByCollection;
    }
}
