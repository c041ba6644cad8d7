package io.tidemark.cli.importer;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.io.FileBackedOutputStream;
import com.google.common.primitives.Longs;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.apache.lucene.internal.hppc.LongHashSet;

/**
 * Counts an import's committed rows by their effect. To find repeated ids it logs a 63-bit hash of each applied row in
 * buckets that spill to temporary files, so that only one bucket is on the heap at a time. Thread-safe.
 */
public final class ImportCounts implements Closeable {
    private static final int BUCKET_COUNT = 128;
    private static final int MAX_BUCKET_HEAP_BYTES = 128 << 10;
    private static final long DELETE_BIT = 1;

    /**
     * The four counts add up to the committed rows.
     *
     * @param documentCount the ids whose last applied row is an upsert
     * @param replacedCount the rows that lost to another row with the same id
     * @param skippedCount the rows that lost to a stored version
     */
    public record Summary(long documentCount, long deleteCount, long replacedCount, long skippedCount) {
        /** Returns one line for each kind of row that did not become a document. */
        public List<String> describeOtherRows() {
            List<String> lines = new ArrayList<>();
            addLine(lines, "Delete rows", deleteCount);
            addLine(lines, "Rows replaced by another row with the same id", replacedCount);
            addLine(lines, "Rows skipped because their id already had the same or a higher version", skippedCount);
            return lines;
        }

        private static void addLine(List<String> lines, String label, long rowCount) {
            if (rowCount > 0) {
                lines.add(String.format(Locale.ROOT, "%s: %,d", label, rowCount));
            }
        }
    }

    private final List<FileBackedOutputStream> buckets = Stream.generate(
                    () -> new FileBackedOutputStream(MAX_BUCKET_HEAP_BYTES))
            .limit(BUCKET_COUNT)
            .toList();
    private final List<BufferedOutputStream> outputs =
            buckets.stream().map(BufferedOutputStream::new).toList();
    /** The key is random so that nobody can choose ids that collide. */
    private final HashFunction idHashFunction = Hashing.sipHash24(
            ThreadLocalRandom.current().nextLong(), ThreadLocalRandom.current().nextLong());

    private long rowCount;
    private long deleteCount;
    private long skippedCount;

    synchronized void addBatch(Batch batch, List<Operation> appliedOperations) {
        rowCount += batch.getRowCount();
        skippedCount += batch.listOperations().size() - appliedOperations.size();
        try {
            for (Operation operation : appliedOperations) {
                long hash = idHashFunction
                        .hashUnencodedChars(operation.document().id())
                        .asLong();
                deleteCount += operation.isDelete() ? 1 : 0;
                outputs.get(Math.floorMod(hash, BUCKET_COUNT))
                        .write(Longs.toByteArray((hash << 1) | (operation.isDelete() ? DELETE_BIT : 0)));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public synchronized long getRowCount() {
        return rowCount;
    }

    public synchronized Summary summarizeRows() throws IOException {
        long documentCount = 0;
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            outputs.get(bucket).flush();
            LongBuffer entries =
                    ByteBuffer.wrap(buckets.get(bucket).asByteSource().read()).asLongBuffer();
            LongHashSet liveHashes = new LongHashSet(entries.remaining());
            while (entries.hasRemaining()) {
                long entry = entries.get();
                if ((entry & DELETE_BIT) == 0) {
                    liveHashes.add(entry);
                } else {
                    liveHashes.remove(entry ^ DELETE_BIT);
                }
            }
            documentCount += liveHashes.size();
        }
        return new Summary(
                documentCount, deleteCount, rowCount - documentCount - deleteCount - skippedCount, skippedCount);
    }

    @Override
    public synchronized void close() throws IOException {
        for (FileBackedOutputStream bucket : buckets) {
            bucket.reset();
        }
    }
}
