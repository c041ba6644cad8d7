package io.tidemark.index.spi;

import io.tidemark.api.proto.Operation;
import io.tidemark.index.io.NativeIntArray;
import io.tidemark.index.work.TaskRunner;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.apache.lucene.store.IndexOutput;

/**
 * One file of a segment and its mutable counterpart: the keyword index, the vector index or the stored text. Every
 * segment is written from heads or other segments, so flushes, seals and merges share one path.
 *
 * @param <I> the component's searchable form of a head or a segment
 */
public interface IndexComponent<I> {
    String getFileExtension();

    /** The caller stores this in the file's header and refuses any other version. */
    int getFormatVersion();

    Head<I> createHead(Rows rows);

    /**
     * Writes the file's body; the caller adds the header and the checksum. The body starts at a multiple of 64 bytes.
     *
     * @param rows the new segment's rows
     */
    void writeSegment(Rows rows, List<Input<I>> inputs, IndexOutput output) throws IOException;

    /** As the overload without {@code runner}, with the same bytes. The arguments are then accessible to all threads. */
    default void writeSegment(Rows rows, List<Input<I>> inputs, IndexOutput output, TaskRunner runner)
            throws IOException {
        writeSegment(rows, inputs, output);
    }

    /** As {@link #writeSegment}, for a run: it is local and short-lived, so its size matters less than its CPU time. */
    default void writeRun(Rows rows, List<Input<I>> inputs, IndexOutput output) throws IOException {
        writeSegment(rows, inputs, output);
    }

    /**
     * Opens a verified body, which is off-heap and 64-byte aligned. It stays valid while the result is in use. Rows
     * can already be ended.
     */
    I openSegment(Rows rows, MemorySegment body) throws IOException;

    /** Does the work for the collection's ended rows that its next query would otherwise do. Thread-safe. */
    default void processEndedRows(I index, long collectionId) {}

    interface Head<I> {
        /** Adds the next row. The volatile write of the row count that follows publishes it. */
        void appendRow(long collectionId, Operation upsert);

        /**
         * Adds the next row for a patch: it has the text and the vector of {@code sourceRow} in {@code source}, which may
         * be this head and is valid only during the call.
         *
         * @param upsert has the collection's settings, but the text and the vector only where stored text is loaded
         */
        default void appendCopy(long collectionId, Operation upsert, I source, int sourceRow) {
            appendRow(collectionId, upsert);
        }

        /** Returns a live view: a reader must ignore rows at or above the row count that it read first. */
        I getIndex();

        /** Estimates the heap that the head takes beyond the size of its rows' text. Called by the appending thread. */
        default long estimateHeapBytes() {
            return 0;
        }
    }

    /** @param rowMap for each input row, its row in the new segment, or -1; ascending if the input is a segment */
    record Input<I>(I index, NativeIntArray rowMap) {}
}
