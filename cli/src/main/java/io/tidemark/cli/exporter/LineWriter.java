package io.tidemark.cli.exporter;

import io.tidemark.client.Json;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.ObjectWriter;

/**
 * Encodes and compresses groups of lines on other threads while the caller fetches the next, and writes them in order.
 * Each group is one gzip member; a gzip file may hold any number of them (see journal/import-export.md).
 */
final class LineWriter {
    private static final int MAX_PENDING_COUNT = 4;
    private static final int BUFFER_SIZE = 1 << 16;
    private static final ObjectWriter JSON_WRITER = Json.MAPPER.writerFor(ExportLine.class);

    private final OutputStream output;
    private final boolean isCompressed;
    private final Queue<CompletableFuture<byte[]>> pending = new ArrayDeque<>();

    LineWriter(OutputStream output, boolean isCompressed) {
        this.output = output;
        this.isCompressed = isCompressed;
    }

    void writeLines(Stream<ExportLine> lines) throws IOException {
        if (pending.size() == MAX_PENDING_COUNT) {
            output.write(pending.remove().join());
        }
        pending.add(CompletableFuture.supplyAsync(() -> encodeLines(lines.toList())));
    }

    void flushLines() throws IOException {
        while (!pending.isEmpty()) {
            output.write(pending.remove().join());
        }
    }

    private byte[] encodeLines(List<ExportLine> lines) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream encoded = isCompressed
                ? new BufferedOutputStream(new GZIPOutputStream(bytes, BUFFER_SIZE), BUFFER_SIZE)
                : bytes) {
            for (ExportLine line : lines) {
                encoded.write(JSON_WRITER.writeValueAsBytes(line));
                encoded.write('\n');
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return bytes.toByteArray();
    }
}
