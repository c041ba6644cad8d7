package io.tidemark.cli.bulk;

import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.LoadStatus;
import io.tidemark.api.proto.Operation;
import io.tidemark.client.Document;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Receives the rows of one input from many threads, and passes them on in sorted chunks. Thread-safe. */
public final class Shuffle {
    /** A builder reads each chunk with one request. */
    private static final long CHUNK_BYTES = 1 << 20;

    private static final long MIN_BUFFER_BYTES = 16 << 20;
    private static final long MAX_BUFFER_BYTES = 256 << 20;
    private static final int HEAP_DIVISOR = 5;

    private final Collection collection;
    private final int clusterPartitionCount;
    private final int inputIndex;
    private final ChunkExchange exchange;
    private final TaskPool pool;
    private final TaskProgress progress;
    private final long bufferBytes;
    private final Queue<ShuffleBuffer> idleBuffers = new ConcurrentLinkedQueue<>();

    Shuffle(LoadStatus status, int inputIndex, ChunkExchange exchange, TaskPool pool, TaskProgress progress) {
        this.collection = status.getCollection();
        this.clusterPartitionCount = status.getClusterPartitionCount();
        this.inputIndex = inputIndex;
        this.exchange = exchange;
        this.pool = pool;
        this.progress = progress;
        bufferBytes = Math.min(
                Math.clamp(CHUNK_BYTES * collection.getPartitionCount(), MIN_BUFFER_BYTES, MAX_BUFFER_BYTES),
                Runtime.getRuntime().maxMemory() / HEAP_DIVISOR / pool.getThreadCount());
    }

    /** Returns the hidden collection, with its actual settings. */
    public Collection getCollection() {
        return collection;
    }

    /** Returns the worker's threads for parsing or generating rows. */
    public TaskPool getPool() {
        return pool;
    }

    public RowWriter openWriter() {
        return new RowWriter(Objects.requireNonNullElseGet(
                idleBuffers.poll(), () -> new ShuffleBuffer(inputIndex, collection.getPartitionCount())));
    }

    /** Passes on the rows of all closed writers, and releases their memory. */
    public void flushRows() throws IOException, InterruptedException {
        pool.runTasks(idleBuffers.size(), _ -> {
            ShuffleBuffer buffer = idleBuffers.poll();
            if (buffer != null && buffer.getSizeBytes() > 0) {
                writeChunks(buffer);
            }
        });
    }

    private void writeChunks(ShuffleBuffer buffer) throws IOException {
        progress.sizeBytes().add(buffer.getSizeBytes());
        exchange.writeChunks(inputIndex, buffer);
    }

    /**
     * The rows of one id have the effect that they would have as writes, in the order of their inputs and then of their
     * {@code sequence}. Not thread-safe.
     */
    public final class RowWriter implements AutoCloseable {
        private final ShuffleBuffer buffer;

        private RowWriter(ShuffleBuffer buffer) {
            this.buffer = buffer;
        }

        /** Throws {@link IllegalArgumentException} for a document that a write would refuse. */
        public void addDocument(long sequence, Document document) throws IOException {
            addRow(sequence, collection.getCreatedTs(), DocumentEncoder.encodeUpsert(document, collection));
        }

        public void addDelete(long sequence, String id, @Nullable Long version) throws IOException {
            addRow(sequence, collection.getCreatedTs(), DocumentEncoder.encodeDelete(id, version));
        }

        /**
         * @param commitTs from 1 to the collection's {@code created_ts}
         * @param operation a valid upsert or delete with the collection's settings
         */
        public void addRow(long sequence, long commitTs, Operation operation) throws IOException {
            if (Thread.currentThread().isInterrupted()) {
                throw new InterruptedIOException("The read task was cancelled");
            }
            int partition = Partitioning.getPartition(collection, operation.getId(), clusterPartitionCount);
            buffer.addRow(
                    Partitioning.getOffset(collection, partition, clusterPartitionCount),
                    sequence,
                    commitTs,
                    operation);
            progress.rowCount().increment();
            if (buffer.getSizeBytes() >= bufferBytes) {
                writeChunks(buffer);
            }
        }

        @Override
        public void close() {
            idleBuffers.add(buffer);
        }
    }
}
