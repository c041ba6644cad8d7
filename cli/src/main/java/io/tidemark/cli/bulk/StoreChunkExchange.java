package io.tidemark.cli.bulk;

import com.google.common.io.CountingOutputStream;
import io.tidemark.indexer.store.ObjectKeys;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.Inflater;

/**
 * The exchange through the object store. Each buffer becomes one object of deflated chunks,
 * from which a builder reads its range. The object with sequence 0 is the input's index: {@link #ENTRY_BYTES} for each chunk,
 * and a checksum.
 */
final class StoreChunkExchange implements ChunkExchange {
    private static final int INDEX_SEQUENCE = 0;
    private static final int ENTRY_BYTES = 7 * Integer.BYTES;
    private static final int DEFLATE_BUFFER_BYTES = 1 << 16;

    private final ObjectStore store;
    private final TaskPool transfers;
    private final Path directory;
    private final long attemptId;
    private final long workerId;
    private final AtomicInteger lastSequence = new AtomicInteger(INDEX_SEQUENCE);
    private final Queue<Entry> writtenEntries = new ConcurrentLinkedQueue<>();
    private final Queue<String> objectKeys = new ConcurrentLinkedQueue<>();

    private record Entry(int partitionIndex, int sequence, int offset, int storedBytes, Chunk chunk) {
        void writeEntry(ByteBuffer index) {
            index.putInt(partitionIndex)
                    .putInt(sequence)
                    .putInt(offset)
                    .putInt(storedBytes)
                    .putInt(chunk.rowCount())
                    .putInt(chunk.sizeBytes())
                    .putInt(chunk.checksum());
        }

        static Entry readEntry(ByteBuffer index, int inputIndex) {
            return new Entry(
                    index.getInt(),
                    index.getInt(),
                    index.getInt(),
                    index.getInt(),
                    new Chunk(inputIndex, index.getInt(), index.getInt(), index.getInt()));
        }
    }

    StoreChunkExchange(ObjectStore store, TaskPool transfers, Path directory, long attemptId, long workerId) {
        this.store = store;
        this.transfers = transfers;
        this.directory = directory;
        this.attemptId = attemptId;
        this.workerId = workerId;
    }

    @Override
    public void writeChunks(int inputIndex, ShuffleBuffer rows) throws IOException {
        int sequence = lastSequence.incrementAndGet();
        String key = ObjectKeys.createShuffleKey(attemptId, inputIndex, workerId, sequence);
        try (CountingOutputStream file = new CountingOutputStream(Files.newOutputStream(directory.resolve(key)));
                Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
            rows.drainChunks((partitionIndex, chunk, content) -> {
                int offset = Math.toIntExact(file.getCount());
                deflater.reset();
                DeflaterOutputStream deflated = new DeflaterOutputStream(file, deflater, DEFLATE_BUFFER_BYTES);
                deflated.write(content.array(), content.arrayOffset(), chunk.sizeBytes());
                deflated.finish();
                writtenEntries.add(
                        new Entry(partitionIndex, sequence, offset, Math.toIntExact(file.getCount() - offset), chunk));
            });
        }
        uploadFile(key);
    }

    @Override
    public void finishInput(int inputIndex) throws IOException {
        List<Entry> entries = writtenEntries.stream()
                .filter(entry -> entry.chunk().inputIndex() == inputIndex)
                .toList();
        ByteBuffer index = ByteBuffer.allocate(Integer.BYTES + ENTRY_BYTES * entries.size());
        entries.forEach(entry -> entry.writeEntry(index));
        index.putInt(Chunk.computeChecksum(index.slice(0, index.position())));
        String key = ObjectKeys.createShuffleKey(attemptId, inputIndex, workerId, INDEX_SEQUENCE);
        Files.write(directory.resolve(key), index.array());
        uploadFile(key);
    }

    private void uploadFile(String key) throws IOException {
        objectKeys.add(key);
        StoreRetries.runTransfer(() -> {
            store.putObjects(Map.of(key, directory.resolve(key)));
            return key;
        });
        Files.delete(directory.resolve(key));
    }

    @Override
    public ChunkFile fetchChunks(int partitionIndex, List<Long> inputWorkerIds)
            throws IOException, InterruptedException {
        List<Entry> entries = Collections.synchronizedList(new ArrayList<>());
        transfers.runTasks(
                inputWorkerIds.size(),
                inputIndex -> entries.addAll(readEntries(inputIndex, inputWorkerIds.get(inputIndex), partitionIndex)));
        // In order, all builders would read the same object at once.
        Collections.shuffle(entries);
        ChunkFile file = new ChunkFile(directory.resolve("chunks-" + partitionIndex));
        transfers.runTasks(entries.size(), index -> {
            Entry entry = entries.get(index);
            int inputIndex = entry.chunk().inputIndex();
            String key = ObjectKeys.createShuffleKey(
                    attemptId, inputIndex, inputWorkerIds.get(inputIndex), entry.sequence());
            file.appendChunk(entry.chunk(), StoreRetries.runTransfer(() -> readChunk(key, entry)));
        });
        return file;
    }

    private List<Entry> readEntries(int inputIndex, long inputWorkerId, int partitionIndex) throws IOException {
        String key = ObjectKeys.createShuffleKey(attemptId, inputIndex, inputWorkerId, INDEX_SEQUENCE);
        ByteBuffer index = ByteBuffer.wrap(StoreRetries.runTransfer(() -> store.readObject(key)));
        int endOffset = index.limit() - Integer.BYTES;
        if (endOffset < 0 || Chunk.computeChecksum(index.slice(0, endOffset)) != index.getInt(endOffset)) {
            throw new IOException("Object " + key + " is damaged; start the load again");
        }
        return Stream.generate(() -> Entry.readEntry(index, inputIndex))
                .limit(endOffset / ENTRY_BYTES)
                .filter(entry -> entry.partitionIndex() == partitionIndex)
                .toList();
    }

    /** {@link ChunkFile} verifies the result. */
    private ByteBuffer readChunk(String key, Entry entry) throws IOException {
        try (Inflater inflater = new Inflater()) {
            inflater.setInput(store.readRange(key, entry.offset(), entry.storedBytes()));
            ByteBuffer content = ByteBuffer.allocate(entry.chunk().sizeBytes());
            var _ = inflater.inflate(content);
            return content;
        } catch (DataFormatException damage) {
            throw new IOException(
                    "Object " + key + " is damaged at offset " + entry.offset() + "; start the load again", damage);
        }
    }

    @Override
    public List<String> listObjectKeys() {
        return List.copyOf(objectKeys);
    }
}
