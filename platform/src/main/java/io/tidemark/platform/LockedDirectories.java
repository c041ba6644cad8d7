package io.tidemark.platform;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The directories that this process has locked. A lock belongs to a file, but writes go to paths, so a process that was suspended
 * while its directory was deleted and created again would change another one's files. It is process-wide, as {@link DiskLimits} is.
 */
public final class LockedDirectories {
    /** By the lock file's absolute path. That is not normalized, because {@code link/..} need not be the link's parent. */
    private static final Map<Path, Object> FILE_KEYS = new ConcurrentHashMap<>();

    /** The lock file is missing or is another file. Unlike a failure to read it, this is permanent. */
    public static final class LostLockException extends IOException {
        private static final long serialVersionUID = 1;

        private LostLockException(Path directory) {
            super(directory + " was deleted, moved or replaced while this process was using it");
        }
    }

    private LockedDirectories() {}

    /** Covers the directory of {@code lockFile} until the result is closed. The file must stay open, so that its key is not reused. */
    public static Closeable registerLock(Path lockFile) throws IOException {
        Path path = lockFile.toAbsolutePath();
        FILE_KEYS.put(path, readFileKey(path));
        return () -> FILE_KEYS.remove(path);
    }

    /** Call this before changing anything at or below {@code path}. Throws if its directory is no longer the locked one. */
    public static void checkLock(Path path) throws IOException {
        for (Map.Entry<Path, Object> lock : FILE_KEYS.entrySet()) {
            Path directory = lock.getKey().resolveSibling("");
            if (path.toAbsolutePath().normalize().startsWith(directory.normalize())
                    && !lock.getValue().equals(readFileKey(lock.getKey()))) {
                throw new LostLockException(directory);
            }
        }
    }

    private static Object readFileKey(Path path) throws IOException {
        try {
            return Objects.requireNonNullElse(
                    Files.readAttributes(path, BasicFileAttributes.class).fileKey(), "present");
        } catch (NoSuchFileException _) {
            return "missing";
        }
    }
}
