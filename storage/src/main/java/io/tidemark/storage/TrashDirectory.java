package io.tidemark.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;

/**
 * A uniquely named subdirectory of a store, through which its files are deleted. A rollback of the store removes it, and
 * a rename needs its target directory, so the kernel tests that condition atomically with each deletion.
 */
record TrashDirectory(Path path) {
    /** No key starts like this. It has no leading dot, so that {@code rm -r STORE/*} removes the directory too. */
    private static final String NAME_PREFIX = "_trash-";
    /** Removing the directory of a running process only makes it repeat its deletions. */
    private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(10);

    static TrashDirectory createIn(Path storeDirectory) throws IOException {
        return new TrashDirectory(Files.createDirectory(storeDirectory.resolve(NAME_PREFIX + UUID.randomUUID())));
    }

    /** Finishes the deletions of killed processes. */
    static void emptyAll(Path storeDirectory) throws IOException {
        try (DirectoryStream<Path> directories = Files.newDirectoryStream(storeDirectory, NAME_PREFIX + "*")) {
            for (Path directory : directories) {
                try {
                    Instant modifiedTime = Files.getLastModifiedTime(directory).toInstant();
                    for (Path file : MoreFiles.listFiles(directory)) {
                        Files.deleteIfExists(file);
                    }
                    if (modifiedTime.isBefore(Instant.now().minus(MAX_IDLE_TIME))) {
                        Files.delete(directory);
                    }
                } catch (NoSuchFileException _) {
                    // Another process has removed the directory.
                }
            }
        }
    }

    /** An absent file is not an error. */
    void deleteFile(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            // It is no object, and its content would keep the trash directory from being emptied.
            Files.delete(file);
            return;
        }
        Path trashedFile = path.resolve(file.getFileName());
        try {
            Files.move(file, trashedFile, ATOMIC_MOVE);
        } catch (NoSuchFileException absent) {
            if (!Files.isDirectory(path)) {
                throw new IOException(path + " is gone, so the store may have been rolled back", absent);
            }
        }
        Files.deleteIfExists(trashedFile);
    }
}
