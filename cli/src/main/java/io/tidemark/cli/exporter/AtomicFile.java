package io.tidemark.cli.exporter;

import io.tidemark.platform.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Replaces a file so that a reader, or a crash, sees either the old content or all of the new. */
public final class AtomicFile {
    /** Writes the content, and leaves {@code output} open. */
    public interface Content<T> {
        T writeTo(OutputStream output) throws IOException;
    }

    private AtomicFile() {}

    /** Returns the result of {@code content}. Only its owner can read the new file. */
    public static <T> T replaceFile(Path file, Content<T> content) throws IOException {
        Path target = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
        Path directory = target.resolveSibling("");
        if ((Files.exists(target) && !Files.isRegularFile(target)) || !Files.isDirectory(directory)) {
            throw new IOException(file + " must be a regular file in an existing directory");
        }
        Path temporary = Files.createTempFile(directory, "." + target.getFileName(), ".partial");
        temporary.toFile().deleteOnExit();
        try (OutputStream output = Files.newOutputStream(temporary)) {
            T result = content.writeTo(output);
            DurableFiles.replaceFile(target, temporary);
            return result;
        } finally {
            Files.deleteIfExists(temporary);
        }
    }
}
