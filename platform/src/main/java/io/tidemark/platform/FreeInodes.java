package io.tidemark.platform;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/** Reads how many more files a file system can hold, which Java does not report. */
final class FreeInodes {
    static final LongSupplier UNLIMITED = () -> Long.MAX_VALUE;

    // The layout of struct statvfs on 64-bit Linux.
    private static final int STATVFS_BYTES = 112;
    private static final int TOTAL_INODES_OFFSET = 40;
    private static final int AVAILABLE_INODES_OFFSET = 56;

    private FreeInodes() {}

    /** Returns {@link #UNLIMITED} except on Linux. */
    @SuppressWarnings("restricted") // The launcher enables native access.
    static LongSupplier createReader(Path directory) {
        if (!System.getProperty("os.name").equals("Linux")) {
            return UNLIMITED;
        }
        Linker linker = Linker.nativeLinker();
        MethodHandle statvfs = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("statvfs"),
                FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.ADDRESS));
        // Some FUSE file systems always report no free inode.
        return readCount(statvfs, directory) == 0 && canCreateFile(directory)
                ? UNLIMITED
                : () -> readCount(statvfs, directory);
    }

    private static long readCount(MethodHandle statvfs, Path directory) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment result = arena.allocate(STATVFS_BYTES, Long.BYTES);
            int status = (int) statvfs.invokeExact(arena.allocateFrom(directory.toString()), result);
            long count = result.get(ValueLayout.JAVA_LONG, AVAILABLE_INODES_OFFSET);
            // A file system that allocates inodes on demand reports a total of 0, or a count of -1.
            boolean isLimited = status == 0 && result.get(ValueLayout.JAVA_LONG, TOTAL_INODES_OFFSET) > 0 && count >= 0;
            return isLimited ? count : Long.MAX_VALUE;
        } catch (Throwable failure) {
            throw new IllegalStateException("Cannot call statvfs for " + directory, failure);
        }
    }

    private static boolean canCreateFile(Path directory) {
        try {
            Files.delete(Files.createTempFile(directory, "inode-probe", ".tmp"));
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
