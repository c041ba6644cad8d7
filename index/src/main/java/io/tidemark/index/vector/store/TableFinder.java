package io.tidemark.index.vector.store;

/** The tables of one head or segment. */
@FunctionalInterface
public interface TableFinder {
    /** Returns the table with the collection's published rows. {@code row} is any row of the collection's range. */
    VectorTable findTable(long collectionId, int row);

    /** Returns true if rows are in commit order, and not by collection and id. */
    default boolean isHead() {
        return false;
    }
}
