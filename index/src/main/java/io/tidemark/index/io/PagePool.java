package io.tidemark.index.io;

import static io.tidemark.index.io.BlockChecksums.BLOCK_BITS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Packs the ranges of small files into shared <i>slabs</i> of huge pages, because a search of hundreds of such files otherwise
 * misses the TLB at almost every read. A range has its pages from the start, with arbitrary contents. Thread-safe.
 */
final class PagePool {
    static final int SLAB_BYTES = 8 << 20;
    private static final int SLAB_BLOCK_COUNT = SLAB_BYTES >>> BLOCK_BITS;

    @GuardedBy("this")
    private final List<Slab> slabs = new ArrayList<>();

    @GuardedBy("this")
    private long freeBytes;

    private record Slab(MemorySegment memory, BitSet usedBlocks) {
        /** Returns the first of {@code blockCount} free blocks, or -1. */
        int findFreeRun(int blockCount) {
            for (int start = usedBlocks.nextClearBit(0); start + blockCount <= SLAB_BLOCK_COUNT; ) {
                int end = usedBlocks.nextSetBit(start);
                if (end < 0 || end - start >= blockCount) {
                    return start;
                }
                start = usedBlocks.nextClearBit(end);
            }
            return -1;
        }

        boolean hasRange(MemorySegment range) {
            return Long.compareUnsigned(range.address() - memory.address(), SLAB_BYTES) < 0;
        }
    }

    /**
     * Returns null if {@code sizeBytes}, a positive number of whole blocks, can have huge pages of its own, or if a new slab would
     * leave more than {@code maxFreeBytes} of the pool unused. The caller passes the result to {@link #freeRange}.
     */
    synchronized @Nullable MemorySegment tryAllocateRange(long sizeBytes, long maxFreeBytes) {
        if (sizeBytes >= AnonymousMemory.HUGE_PAGE_BYTES) {
            return null;
        }
        int blockCount = (int) (sizeBytes >>> BLOCK_BITS);
        for (Slab slab : slabs) {
            int start = slab.findFreeRun(blockCount);
            if (start >= 0) {
                return takeBlocks(slab, start, blockCount);
            }
        }
        if (freeBytes + SLAB_BYTES > maxFreeBytes) {
            return null;
        }
        Slab slab = new Slab(AnonymousMemory.reserveRange(SLAB_BYTES), new BitSet(SLAB_BLOCK_COUNT));
        AnonymousMemory.populatePages(slab.memory());
        slabs.add(slab);
        freeBytes += SLAB_BYTES;
        return takeBlocks(slab, 0, blockCount);
    }

    @GuardedBy("this")
    private MemorySegment takeBlocks(Slab slab, int start, int blockCount) {
        slab.usedBlocks().set(start, start + blockCount);
        freeBytes -= (long) blockCount << BLOCK_BITS;
        return slab.memory().asSlice((long) start << BLOCK_BITS, (long) blockCount << BLOCK_BITS);
    }

    /** Keeps the range's pages for the next file, unless more than {@code maxFreeBytes} would then be unused. */
    synchronized void freeRange(MemorySegment range, long maxFreeBytes) {
        Slab slab = slabs.stream()
                .filter(other -> other.hasRange(range))
                .findFirst()
                .orElseThrow();
        int start = (int) ((range.address() - slab.memory().address()) >>> BLOCK_BITS);
        slab.usedBlocks().clear(start, start + (int) (range.byteSize() >>> BLOCK_BITS));
        freeBytes += range.byteSize();
        if (slab.usedBlocks().isEmpty()) {
            slabs.removeIf(other -> other.hasRange(range));
            freeBytes -= SLAB_BYTES;
            AnonymousMemory.freeRange(slab.memory());
        } else if (freeBytes > maxFreeBytes) {
            AnonymousMemory.releasePages(range);
        }
    }

    /** Includes the ranges whose pages were released. */
    synchronized long getFreeBytes() {
        return freeBytes;
    }
}
