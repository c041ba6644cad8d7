package io.tidemark.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;

/**
 * Local copies of objects, in one directory and named by key. A copy is not fsynced, so the caller verifies it before use
 * and deletes it if it is damaged. Threads may work on different keys concurrently.
 */
public final class ObjectCache {
    private static final String DOWNLOAD_PREFIX = ".download-";

    private final ObjectStore store;
    private final Path directory;

    public ObjectCache(ObjectStore store, Path directory) {
        this.store = store;
        this.directory = directory;
    }

    /** Downloads the object unless it is cached. */
    public void fetchObject(String key) throws IOException {
        fetchObject(key, false);
    }

    /** @param isBackground whether to use {@link ObjectStore#getObjectInBackground} */
    public void fetchObject(String key, boolean isBackground) throws IOException {
        Path file = directory.resolve(key);
        if (Files.exists(file)) {
            return;
        }
        Path download = Files.createDirectories(directory).resolve(DOWNLOAD_PREFIX + key);
        try {
            if (isBackground) {
                store.getObjectInBackground(key, download);
            } else {
                store.getObject(key, download);
            }
            Files.move(download, file, ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(download);
        }
    }

    /** Deletes the copies and unfinished downloads of all other keys. */
    public void retainObjects(Predicate<String> isKeyRetained) throws IOException {
        if (!Files.isDirectory(directory)) {
            return;
        }
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
            for (Path file : files) {
                String name = file.getFileName().toString();
                String key = name.startsWith(DOWNLOAD_PREFIX) ? name.substring(DOWNLOAD_PREFIX.length()) : name;
                if (!isKeyRetained.test(key)) {
                    Files.deleteIfExists(file);
                }
            }
        }
    }
}
