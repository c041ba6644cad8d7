package io.tidemark.platform;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Replaces files so that a reader, or a power loss, sees either the old content or all of the new. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Replaces {@code path} through a sibling with the suffix {@code .tmp}, so it allows only one writer at a time. */
    public static void replaceContent(Path path, byte[] content) throws IOException {
        replaceFile(path, Files.write(path.resolveSibling(path.getFileName() + ".tmp"), content));
    }

    /** Renames {@code temporaryPath}, a complete file in the same directory, to {@code path}. */
    public static void replaceFile(Path path, Path temporaryPath) throws IOException {
        syncPath(temporaryPath);
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
        syncPath(path.toAbsolutePath().resolveSibling(""));
    }

    /** Calls fsync on a file or a directory. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
