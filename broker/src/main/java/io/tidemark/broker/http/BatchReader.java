package io.tidemark.broker.http;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.broker.http.Spool.SpoolFile;
import io.tidemark.broker.json.BatchLines;
import io.tidemark.broker.json.BatchLines.Line;
import io.tidemark.broker.json.BatchParser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Receives one batch. Its collections are unknown until then, so it neither waits for the memory of the first nor takes much of
 * it: it goes to a file instead, from which each request reserves its own body. Confined to the batch's thread.
 */
final class BatchReader {
    private final BodyReader reader;
    private final Reservation memory;
    private final Spool spool;
    private @Nullable SpoolFile spoolFile;

    BatchReader(BodyReader reader, Spool spool) {
        this.reader = reader;
        this.memory = reader.memory();
        this.spool = spool;
    }

    /** Returns a mutable list, whose bodies are readable until the reservation is closed. */
    List<BatchItem> readItems() throws IOException {
        byte[] content = reader.readWhileReserved(this::reserveOrCreateFile);
        SpoolFile file = spoolFile;
        List<BatchItem> items = new ArrayList<>();
        if (file == null) {
            for (var item : BatchParser.parseBatch(
                    BatchParser.splitLines(content), line -> BatchParser.copyLine(content, line))) {
                byte[] body = BatchParser.copyLine(content, item.body());
                items.add(new BatchItem(item.path(), item.maxResponseBytes(), body.length, _ -> body));
            }
            return items;
        }
        List<Line> lines = spoolBody(content, file);
        memory.releaseBytes(memory.getTotalBytes());
        for (var item : BatchParser.parseBatch(lines, line -> readLine(file, line, memory))) {
            items.add(new BatchItem(item.path(), item.maxResponseBytes(), 0, own -> readLine(file, item.body(), own)));
        }
        return items;
    }

    private boolean reserveOrCreateFile(long sizeBytes) {
        if (memory.tryReserveUploadBytes(sizeBytes)) {
            return true;
        }
        SpoolFile file = spool.tryCreateFile(
                memory.getShareName(), reader.body().getDeclaredLength().orElse(Limits.MAX_REQUEST_BYTES));
        if (file == null) {
            memory.reserveBytes(sizeBytes);
            return true;
        }
        memory.setCloseListener(file::close);
        spoolFile = file;
        return false;
    }

    /** Writes {@code prefix} and the rest of the body to {@code file}. */
    private List<Line> spoolBody(byte[] prefix, SpoolFile file) throws IOException {
        BatchLines lines = new BatchLines();
        appendBytes(prefix, prefix.length, lines, file);
        reader.body().limitBuffer();
        byte[] buffer = new byte[Spool.BUFFER_BYTES];
        for (int length; (length = reader.body().readNBytes(buffer, 0, buffer.length)) > 0; ) {
            appendBytes(buffer, length, lines, file);
        }
        return lines.finishLines();
    }

    private static void appendBytes(byte[] bytes, int length, BatchLines lines, SpoolFile file) {
        if (lines.getSizeBytes() + length > Limits.MAX_REQUEST_BYTES) {
            throw BodyReader.createPayloadFailure();
        }
        lines.addBytes(bytes, length);
        try {
            file.write(bytes, 0, length);
        } catch (IOException _) {
            throw createDiskFailure();
        }
    }

    private static byte[] readLine(SpoolFile file, Line line, Reservation memory) {
        memory.reserveBytes((long) BodyReader.BODY_MEMORY_FACTOR * line.length());
        try {
            return file.readBytes(line.offset(), line.length());
        } catch (IOException _) {
            throw createDiskFailure();
        }
    }

    private static TidemarkException createDiskFailure() {
        return new TidemarkException(
                ErrorCode.OVERLOADED,
                "This broker has neither memory nor a working disk for the batch; retry, or send smaller batches");
    }
}
