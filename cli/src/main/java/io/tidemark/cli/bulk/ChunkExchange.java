package io.tidemark.cli.bulk;

import java.io.IOException;
import java.util.List;

/** Passes the chunks of one load from its read tasks to its build tasks. Thread-safe. */
interface ChunkExchange {
    void writeChunks(int inputIndex, ShuffleBuffer rows) throws IOException;

    /** Follows the last {@link #writeChunks} of an input. */
    default void finishInput(int inputIndex) throws IOException {}

    /** @param inputWorkerIds by input, the worker whose chunks count */
    ChunkFile fetchChunks(int partitionIndex, List<Long> inputWorkerIds) throws IOException, InterruptedException;

    /** Returns the keys of the objects that this worker may have written. */
    default List<String> listObjectKeys() {
        return List.of();
    }
}
