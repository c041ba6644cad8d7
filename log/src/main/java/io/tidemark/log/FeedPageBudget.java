package io.tidemark.log;

/**
 * Bounds the large entries that one log node is sending to change feeds, whose number only clients decide. A broker that
 * is refused asks another member. Thread-safe.
 */
final class FeedPageBudget {
    private static final long CAPACITY_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

    private long reservedBytes;

    /** The share of one stream. */
    final class Reservation implements AutoCloseable {
        private long sizeBytes;
        private boolean isClosed;

        /** Never refuses an entry of ordinary size, or the only large one. */
        boolean tryAddEntry(int entryBytes) {
            if (entryBytes <= ShardMember.LARGE_ENTRY_BYTES) {
                return true;
            }
            synchronized (FeedPageBudget.this) {
                if (isClosed || (reservedBytes > sizeBytes && reservedBytes + entryBytes > CAPACITY_BYTES)) {
                    return false;
                }
                sizeBytes += entryBytes;
                reservedBytes += entryBytes;
                return true;
            }
        }

        @Override
        public void close() {
            synchronized (FeedPageBudget.this) {
                isClosed = true;
                reservedBytes -= sizeBytes;
                sizeBytes = 0;
            }
        }
    }
}
