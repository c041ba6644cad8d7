package io.tidemark.index.vector;

import io.tidemark.index.spi.Rows.RowRange;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The searchable vectors of one head or segment. */
public final class VectorIndex {
    private final boolean sortedByCollection;
    private final Map<RowRange, InvertedLists> listsByRange;
    private final Map<Long, FloatTable> floatTables;
    private volatile VectorStorage storage;
    /** Each row's list plus 1, or 0 until a search computes it. A race only repeats the computation. */
    private volatile char[] rowLists = new char[0];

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

    /** Returns the cache of the rows' lists, for a source that has no {@link InvertedLists} in a partition that uses them. */
    char[] getRowLists(int rowCapacity) {
        char[] lists = rowLists;
        if (lists.length < rowCapacity) {
            lists = Arrays.copyOf(lists, rowCapacity);
            rowLists = lists;
        }
        return lists;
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
