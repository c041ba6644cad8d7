package io.tidemark.storage;

import static io.tidemark.platform.DurableFiles.syncPath;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;

/**
 * A uniquely named subdirectory of a store, through which its files are deleted. A rollback of the store removes it, and
 * a rename needs its target directory, so the kernel tests that condition atomically with each deletion.
 *
 * @param entry the path that the renames use: a symbolic link to {@code path}, which {@code rm STORE/*} removes without {@code -r}
 *     too, or {@code path} on a file system without such links
 */
record TrashDirectory(Path path, Path entry) implements Closeable {
    /** No key starts like this. It has no leading dot, so that {@code STORE/*} matches it. */
    private static final String NAME_PREFIX = "_trash-";
    /** Removing the directory of a running process only makes it repeat its deletions. */
    private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(10);

    static TrashDirectory createIn(Path storeDirectory) throws IOException {
        Path path = Files.createDirectory(storeDirectory.resolve(NAME_PREFIX + UUID.randomUUID()));
        try {
            return new TrashDirectory(path, Files.createSymbolicLink(getLinkPath(path), path.getFileName()));
        } catch (FileSystemException | UnsupportedOperationException _) {
            return new TrashDirectory(path, path);
        }
    }

    /** Durably finishes the deletions of killed processes. */
    static void emptyAll(Path storeDirectory) throws IOException {
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(storeDirectory, NAME_PREFIX + "*")) {
            for (Path path : paths) {
                try {
                    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
                        emptyDirectory(path);
                    } else if (Files.isSymbolicLink(path) && Files.notExists(path)) {
                        Files.delete(path);
                    }
                } catch (NoSuchFileException _) {
                    // Another process has removed it.
                }
            }
        }
    }

    private static void emptyDirectory(Path directory) throws IOException {
        Instant modifiedTime = Files.getLastModifiedTime(directory).toInstant();
        for (Path file : MoreFiles.listFiles(directory)) {
            Files.deleteIfExists(file);
        }
        syncPath(directory);
        if (modifiedTime.isBefore(Instant.now().minus(MAX_IDLE_TIME))) {
            new TrashDirectory(directory, getLinkPath(directory)).close();
        }
    }

    private static Path getLinkPath(Path directory) {
        return directory.resolveSibling(directory.getFileName() + "-link");
    }

    /** An absent file is not an error. */
    void deleteFile(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            // It is no object, and its content would keep the trash directory from being emptied.
            Files.delete(file);
            return;
        }
        Path trashedFile = entry.resolve(file.getFileName());
        try {
            Files.move(file, trashedFile, ATOMIC_MOVE);
        } catch (NoSuchFileException absent) {
            if (!Files.isDirectory(entry)) {
                throw new IOException(entry + " is gone, so the store may have been rolled back", absent);
            }
        }
        Files.deleteIfExists(trashedFile);
    }

    /** Keeps a power loss from returning the deleted files to this directory. */
    void syncDeletions() throws IOException {
        try {
            syncPath(path);
        } catch (NoSuchFileException _) {
            // Its files are gone with it.
        }
    }

    @Override
    public void close() throws IOException {
        Files.deleteIfExists(entry);
        Files.deleteIfExists(path);
    }
}
