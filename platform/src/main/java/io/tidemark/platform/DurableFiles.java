package io.tidemark.platform;

import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/** Replaces files so that a reader, or a power loss, sees either the old content or all of the new. */
public final class DurableFiles {
    /** A direct read needs a multiple of the block size. */
    private static final int DIRECT_READ_BYTES = 256 << 10;

    private DurableFiles() {}

    /** Replaces {@code path} through a sibling with the suffix {@code .tmp}, so it allows only one writer at a time. */
    public static void replaceContent(Path path, byte[] content) throws IOException {
        replaceFile(path, Files.write(path.resolveSibling(path.getFileName() + ".tmp"), content));
    }

    /** Renames {@code temporaryPath}, a complete file in the same directory, to {@code path}. */
    public static void replaceFile(Path path, Path temporaryPath) throws IOException {
        syncPath(temporaryPath);
        LockedDirectories.checkLock(path);
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
        syncPath(path.toAbsolutePath().resolveSibling(""));
    }

    /**
     * Replaces {@code path} with a durable copy of itself. After a failed fsync, Linux keeps the unwritten pages as clean ones,
     * so reads return them and the next fsync succeeds without writing them.
     */
    public static void rewriteFile(Path path, Path temporaryPath) throws IOException {
        try {
            // Files.copy and transferTo may share the unwritten blocks instead of copying the pages.
            try (InputStream input = Files.newInputStream(path);
                    OutputStream output = Files.newOutputStream(temporaryPath)) {
                ByteStreams.copy(input, output);
            }
            replaceFile(path, temporaryPath);
        } finally {
            Files.deleteIfExists(temporaryPath);
        }
    }

    /**
     * Calls fsync, and returns true if the disk then has the content of the page cache. Unlike {@link #rewriteFile}, this needs
     * no space. Returns false if a direct read fails or is not supported.
     */
    public static boolean isStoredOnDisk(Path path) throws IOException {
        syncPath(path);
        try (InputStream cached = Files.newInputStream(path);
                FileChannel direct = FileChannel.open(path, StandardOpenOption.READ, getDirectOption())) {
            byte[] stored = new byte[DIRECT_READ_BYTES];
            while (true) {
                int sizeBytes = Math.max(0, direct.read(ByteBuffer.wrap(stored)));
                byte[] expected = cached.readNBytes(stored.length);
                boolean isEqual = Arrays.equals(stored, 0, sizeBytes, expected, 0, expected.length);
                if (!isEqual || sizeBytes < stored.length) {
                    return isEqual;
                }
            }
        } catch (IOException | UnsupportedOperationException _) {
            return false;
        }
    }

    /** The compiler's warning about this option's class cannot be suppressed. */
    private static OpenOption getDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException failure) {
            throw new UnsupportedOperationException("This JVM has no direct reads", failure);
        }
    }

    /** Calls fsync on a file or a directory. It proves nothing about content for which an earlier call failed. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
