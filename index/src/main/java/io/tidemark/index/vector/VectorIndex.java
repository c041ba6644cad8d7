package io.tidemark.index.vector;

/** The searchable vectors of one head or segment. */
public final class VectorIndex {
    private final boolean sortedByCollection;
    private volatile VectorStorage storage;

    VectorIndex(VectorStorage storage, boolean sortedByCollection) {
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

    /** Returns false for a head, where a collection's row range includes rows of other collections. */
    boolean isSortedByCollection() {
        return sortedByCollection;
    }
}
