package io.tidemark.cli.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;

/**
 * Keeps the heap near its live size, and leaves {@code -Xmx} to the largest requests. The serial collector would fill the old
 * generation with garbage up to that limit before its first full collection. See {@code journal/dev-mode.md}.
 */
final class OldGenerationLimiter {
    private static final Duration INTERVAL = Duration.ofMillis(50);
    private static final long MIN_GARBAGE_BYTES = 64L << 20;

    private OldGenerationLimiter() {}

    /** Does nothing with another collector. */
    static void start() {
        ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals("Tenured Gen"))
                .forEach(pool -> Thread.ofPlatform()
                        .daemon()
                        .name("old-generation-limiter")
                        .start(() -> runLoop(pool)));
    }

    /** A collection's cost is proportional to the live size, so the allowed garbage grows with that. */
    private static void runLoop(MemoryPoolMXBean pool) {
        while (true) {
            long liveBytes = pool.getCollectionUsage().getUsed();
            if (pool.getUsage().getUsed() - liveBytes > Math.max(MIN_GARBAGE_BYTES, liveBytes / 2)) {
                System.gc();
            }
            Uninterruptibles.sleepUninterruptibly(INTERVAL);
        }
    }
}
