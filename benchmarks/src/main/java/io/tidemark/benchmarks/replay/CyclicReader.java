package io.tidemark.benchmarks.replay;

import io.tidemark.benchmarks.workload.NdjsonReader;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;

/** Reads a file's records in order and starts again at its end. Not thread-safe. */
final class CyclicReader<T> implements AutoCloseable {
    private final Path file;
    private final Class<T> type;
    private final long recordCount;
    private NdjsonReader<T> reader;
    private long readCount;

    CyclicReader(Path file, Class<T> type) {
        this.file = file;
        this.type = type;
        try (BufferedReader lines = NdjsonReader.openText(file)) {
            recordCount = lines.lines().filter(line -> !line.isBlank()).count();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        reader = new NdjsonReader<>(file, type);
    }

    long getRecordCount() {
        return recordCount;
    }

    /** Returns how many times the file has been read, as a fraction. */
    double getPassCount() {
        return (double) readCount / recordCount;
    }

    T readRecord() {
        if (readCount > 0 && readCount % recordCount == 0) {
            reader.close();
            reader = new NdjsonReader<>(file, type);
        }
        readCount++;
        return Objects.requireNonNull(reader.readRecord(), () -> file + " was truncated during the replay");
    }

    @Override
    public void close() {
        reader.close();
    }
}
