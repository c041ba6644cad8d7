package io.tidemark.server;

import com.google.common.io.Closer;
import io.tidemark.platform.DurableFiles;
import io.tidemark.platform.LockedDirectories;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An exclusive lock on a data directory. It has one lock file for each format version up to that of the latest release
 * that opened it, and every release refuses a directory with a lock file that it does not know.
 */
public final class DataDirectory implements AutoCloseable {
    /** Releases up to 0.6.0 have version 1. */
    public static final int FORMAT_VERSION = 2;

    private static final String LOCK_PREFIX = "tidemark-format-";
    /** In ascending order, so that a directory in which an earlier release still runs is left unchanged. */
    private static final List<String> LOCK_NAMES = IntStream.rangeClosed(1, FORMAT_VERSION)
            .mapToObj(version -> LOCK_PREFIX + version + ".lock")
            .toList();

    private final Closer lockChannels = Closer.create();

    private DataDirectory() {}

    /** Creates {@code directory} if it is missing. Once it returns, no earlier release opens the directory. */
    public static DataDirectory lockDirectory(Path directory) throws IOException {
        Files.createDirectories(directory);
        try (Stream<Path> paths = Files.list(directory)) {
            for (String name : paths.map(path -> path.getFileName().toString()).toList()) {
                if (name.startsWith(LOCK_PREFIX) && !LOCK_NAMES.contains(name)) {
                    throw new IOException(directory + " has " + name + ": a newer version of Tidemark wrote it");
                }
            }
        }
        DataDirectory lock = new DataDirectory();
        try {
            for (String name : LOCK_NAMES) {
                FileChannel channel = lock.lockChannels.register(
                        FileChannel.open(directory.resolve(name), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
                if (channel.tryLock() == null) {
                    throw new IOException(directory + " is in use by another Tidemark process");
                }
            }
            lock.lockChannels.register(LockedDirectories.registerLock(directory.resolve(LOCK_NAMES.getLast())));
            DurableFiles.syncPath(directory);
        } catch (IOException | RuntimeException failure) {
            lock.close();
            throw failure;
        }
        return lock;
    }

    static boolean isLockFile(Path path) {
        return path.getFileName().toString().startsWith(LOCK_PREFIX);
    }

    @Override
    public void close() throws IOException {
        lockChannels.close();
    }
}
