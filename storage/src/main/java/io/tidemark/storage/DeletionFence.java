package io.tidemark.storage;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** Ties deletions to the state of the store that the caller has examined after {@link ObjectStore#openDeletionFence}. */
public interface DeletionFence extends Closeable {
    /** As {@link ObjectStore#deleteObjects}, but fails without an effect once the store is rolled back to before the fence. */
    void deleteObjects(List<String> keys) throws IOException;

    @Override
    default void close() throws IOException {}
}
