package io.tidemark.cli.backup;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.util.IOUtils;

/** A command's temporary files. A file lock marks them as in use, so that the next command deletes those of a killed one. */
public final class WorkDirectory implements Closeable {
    private static final String PREFIX = "tidemark-work-";
    private static final String LOCK_NAME = "lock";

    /** Closing any channel of a file releases all of the process's locks on it, so these are never probed. */
    private static final Set<Path> OPEN_PATHS = ConcurrentHashMap.newKeySet();

    private final Path path;
    private final FileChannel lockFile;

    public WorkDirectory(Path parent) throws IOException {
        Path realParent = Files.createDirectories(parent).toRealPath();
        try (DirectoryStream<Path> siblings = Files.newDirectoryStream(realParent, PREFIX + "*")) {
            siblings.forEach(WorkDirectory::deleteIfAbandoned);
        }
        path = Files.createTempDirectory(realParent, PREFIX);
        OPEN_PATHS.add(path);
        Path unlocked = path.resolve("new-" + LOCK_NAME);
        lockFile = FileChannel.open(unlocked, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        var _ = lockFile.lock();
        Files.move(unlocked, path.resolve(LOCK_NAME));
    }

    private static void deleteIfAbandoned(Path directory) {
        if (OPEN_PATHS.contains(directory)) {
            return;
        }
        try (FileChannel file = FileChannel.open(directory.resolve(LOCK_NAME), StandardOpenOption.WRITE)) {
            if (file.tryLock() != null) {
                IOUtils.rm(directory);
            }
        } catch (IOException | OverlappingFileLockException _) {
            // It is another user's, or another command is creating or deleting it.
        }
    }

    public Path createSubdirectory() throws IOException {
        return Files.createTempDirectory(path, "");
    }

    @Override
    public void close() throws IOException {
        try (lockFile) {
            IOUtils.rm(path);
        } finally {
            OPEN_PATHS.remove(path);
        }
    }
}
