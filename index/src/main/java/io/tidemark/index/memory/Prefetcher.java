package io.tidemark.index.memory;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Loads many cache lines at once. A miss that nothing overlaps costs about 25 times as much as one in a tight loop of
 * loads (journal/keyword-lane.md), and Java has no prefetch instruction. The loop skips the checks of {@link
 * MemorySegment}, so a segment must stay open until {@link #loadLines()} returns. Not thread-safe.
 */
public final class Prefetcher {
    public static final int LINE_BYTES = 64;

    @SuppressWarnings("restricted")
    private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final ThreadLocal<Prefetcher> INSTANCES = ThreadLocal.withInitial(Prefetcher::new);

    private final long[] addresses = new long[256];
    private int count;

    /** Stored so that the compiler cannot remove the loads. */
    @SuppressWarnings("UnusedVariable")
    private int checksum;

    private Prefetcher() {}

    /** Returns the calling thread's instance, without any lines that a failed caller left in it. */
    public static Prefetcher getForThread() {
        Prefetcher prefetcher = INSTANCES.get();
        prefetcher.count = 0;
        return prefetcher;
    }

    /** Queues the line at {@code offset} of an off-heap segment. An offset outside the segment is ignored. */
    public void addLine(MemorySegment segment, long offset) {
        if (offset >= 0 && offset < segment.byteSize() && segment.isNative()) {
            addAddress(segment.address() + offset);
        }
    }

    /** Queues the lines of a range, as far as it is within the segment. */
    public void addRange(MemorySegment segment, long offset, int byteCount) {
        if (offset >= 0 && offset < segment.byteSize() && segment.isNative()) {
            long end = segment.address() + Math.min(segment.byteSize(), offset + byteCount);
            for (long address = segment.address() + offset; address < end; address = (address | (LINE_BYTES - 1)) + 1) {
                addAddress(address);
            }
        }
    }

    public void loadLines() {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            // The mask lets the compiler prove the bounds.
            sum += MEMORY.get(ValueLayout.JAVA_BYTE, addresses[i] & (-1L >>> 2));
        }
        checksum = sum;
        count = 0;
    }

    /** Keeps the compiler from removing the heap loads that {@code result} depends on. */
    public void keepResult(int result) {
        checksum = result;
    }

    private void addAddress(long address) {
        addresses[count++] = address;
        if (count == addresses.length) {
            loadLines();
        }
    }
}
