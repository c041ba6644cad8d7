package io.tidemark.server;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;

/** An exclusive lock on a data directory. The lock file's name carries the format version of the directory. */
public final class DataDirectory implements AutoCloseable {
    private static final String LOCK_PREFIX = "tidemark-format-";
    private static final String LOCK_NAME = LOCK_PREFIX + "1.lock";

    private final FileChannel lockChannel;

    private DataDirectory(FileChannel lockChannel) {
        this.lockChannel = lockChannel;
    }

    /** Creates {@code directory} if it is missing. */
    public static DataDirectory lockDirectory(Path directory) throws IOException {
        Files.createDirectories(directory);
        try (Stream<Path> paths = Files.list(directory)) {
            for (String name : paths.map(path -> path.getFileName().toString()).toList()) {
                if (name.startsWith(LOCK_PREFIX) && !name.equals(LOCK_NAME)) {
                    throw new IOException(directory + " has " + name + ": a newer version of Tidemark wrote it");
                }
            }
        }
        FileChannel channel =
                FileChannel.open(directory.resolve(LOCK_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new IOException(directory + " is in use by another Tidemark process");
        }
        return new DataDirectory(channel);
    }

    static boolean isLockFile(Path path) {
        return path.getFileName().toString().startsWith(LOCK_PREFIX);
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }
}
