package io.tidemark.index.keyword;

import java.lang.management.ManagementFactory;

/** Measures the heap that reachable objects take. */
final class LiveHeap {
    private LiveHeap() {}

    static long measureBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
