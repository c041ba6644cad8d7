package io.tidemark.index.io;

import static com.google.common.base.Preconditions.checkState;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Address ranges whose pages take memory only from their first write until their release. Other pages read as zeros. */
@SuppressWarnings("restricted") // The launcher enables native access.
final class AnonymousMemory {
    private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));
    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_PRIVATE = 0x2;
    private static final int MAP_ANONYMOUS = IS_LINUX ? 0x20 : 0x1000;
    private static final int MAP_NORESERVE = IS_LINUX ? 0x4000 : 0;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_NOHUGEPAGE = 15;
    private static final int MADV_POPULATE_WRITE = 23;
    static final long HUGE_PAGE_BYTES = 2 << 20;

    private static final MethodHandle MMAP =
            findFunction("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    private static final MethodHandle MUNMAP = findFunction("munmap", JAVA_INT, JAVA_LONG, JAVA_LONG);
    private static final MethodHandle MADVISE = findFunction("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

    static final int PAGE_BYTES = (int) callFunction(findFunction("getpagesize", JAVA_INT));

    private AnonymousMemory() {}

    private static MethodHandle findFunction(String name, MemoryLayout result, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
    }

    private static long callFunction(MethodHandle function, Object... arguments) {
        try {
            return ((Number) function.invokeWithArguments(arguments)).longValue();
        } catch (Throwable failure) {
            Throwables.throwIfUnchecked(failure);
            throw new IllegalStateException("A native call failed", failure);
        }
    }

    /** The caller passes the result to {@link #freeRange}. */
    static MemorySegment reserveRange(long minSizeBytes) {
        // Linux aligns a range of whole huge pages.
        long sizeBytes = minSizeBytes < HUGE_PAGE_BYTES
                ? minSizeBytes
                : Math.ceilDiv(minSizeBytes, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
        long address =
                callFunction(MMAP, 0L, sizeBytes, PROT_READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0L);
        if (address == -1) {
            throw new OutOfMemoryError("Cannot reserve " + sizeBytes + " bytes of address space");
        }
        if (IS_LINUX) {
            // One block would otherwise occupy a whole huge page. The call fails only on a kernel that has none.
            var _ = callFunction(MADVISE, address, sizeBytes, MADV_NOHUGEPAGE);
        }
        return MemorySegment.ofAddress(address).reinterpret(sizeBytes);
    }

    /** Allocates all pages of {@code range}, as huge pages where possible. If a call fails, the first writes allocate them. */
    static void populatePages(MemorySegment range) {
        if (!IS_LINUX) {
            return;
        }
        boolean isLarge = range.byteSize() >= HUGE_PAGE_BYTES;
        if (isLarge) {
            var _ = callFunction(MADVISE, range.address(), range.byteSize(), MADV_HUGEPAGE);
        }
        // Each call holds a lock for which the process's calls of mmap wait.
        for (long offset = 0; offset < range.byteSize(); offset += HUGE_PAGE_BYTES) {
            long length = Math.min(HUGE_PAGE_BYTES, range.byteSize() - offset);
            var _ = callFunction(MADVISE, range.address() + offset, length, MADV_POPULATE_WRITE);
        }
        if (isLarge) {
            // The huge pages stay, but the kernel does not fill one again of which a part was released.
            var _ = callFunction(MADVISE, range.address(), range.byteSize(), MADV_NOHUGEPAGE);
        }
    }

    /** A {@code range} that does not consist of whole pages is only zeroed. */
    static void releasePages(MemorySegment range) {
        if ((range.address() | range.byteSize()) % PAGE_BYTES != 0) {
            range.fill((byte) 0);
            return;
        }
        long status = callFunction(MADVISE, range.address(), range.byteSize(), MADV_DONTNEED);
        checkState(status == 0, "madvise failed for %s", range);
    }

    static void freeRange(MemorySegment range) {
        checkState(callFunction(MUNMAP, range.address(), range.byteSize()) == 0, "munmap failed for %s", range);
    }
}
