package io.tidemark.benchmarks.workload;

import io.tidemark.client.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Reads one record a line from a UTF-8 file, which may be gzip-compressed. Blank lines are skipped. */
public final class NdjsonReader<T> implements AutoCloseable {
    private final Path file;
    private final Class<T> type;
    private final BufferedReader reader;
    private long lineNumber;

    public NdjsonReader(Path file, Class<T> type) {
        this.file = file;
        this.type = type;
        this.reader = openText(file);
    }

    /** Opens a text file, and decompresses it if its name ends in {@code .gz}. */
    public static BufferedReader openText(Path file) {
        try {
            InputStream input = Files.newInputStream(file);
            return new BufferedReader(new InputStreamReader(
                    file.toString().endsWith(".gz") ? new GZIPInputStream(input) : input, StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open " + file + ": " + e, e);
        }
    }

    public static <T> void forEachRecord(Path file, Class<T> type, Consumer<T> consumer) {
        try (NdjsonReader<T> records = new NdjsonReader<>(file, type)) {
            for (T record = records.readRecord(); record != null; record = records.readRecord()) {
                consumer.accept(record);
            }
        }
    }

    public static <T> List<T> readAllRecords(Path file, Class<T> type) {
        List<T> records = new ArrayList<>();
        forEachRecord(file, type, records::add);
        return records;
    }

    /** Returns the next record, or null at the end of the file. */
    public @Nullable T readRecord() {
        try {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                lineNumber++;
                if (!line.isBlank()) {
                    // Jackson skips a byte order mark in bytes, but not in a String.
                    return Json.MAPPER.readValue(line.getBytes(StandardCharsets.UTF_8), type);
                }
            }
            return null;
        } catch (JacksonException e) {
            throw new IllegalArgumentException(file + " line " + lineNumber + ": " + e.getOriginalMessage(), e);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file + ": " + e, e);
        }
    }

    @Override
    public void close() {
        try {
            reader.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
