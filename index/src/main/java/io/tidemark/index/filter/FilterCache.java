package io.tidemark.index.filter;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The matches of repeated filters, shared by the process. Entries of closed segments reference no file, and age out. */
final class FilterCache {
    /** The matches among fewer rows are computed about as fast as they are found here. */
    private static final int MIN_ROW_COUNT = 1 << 11;

    /** The heap that an entry takes besides its matches and its filter, roughly. */
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private static final AtomicLong NEXT_ORDER_ID = new AtomicLong();

    private static final Cache<Key, PositionSet> MATCHES = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 8)
            .weigher((Key key, PositionSet matches) -> key.getHeapBytes() + matches.getHeapBytes())
            .executor(Runnable::run)
            .build();

    private static final Cache<Key, AtomicLong> TEST_COUNTS = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 256)
            .weigher((Key key, AtomicLong _) -> key.getHeapBytes())
            .executor(Runnable::run)
            .build();

    private FilterCache() {}

    /** @param startRow identifies the collection in its segment */
    record Key(long orderId, int startRow, ByteString filter) {
        private int getHeapBytes() {
            return ENTRY_OVERHEAD_BYTES + filter.size();
        }
    }

    static long allocateOrderId() {
        return NEXT_ORDER_ID.getAndIncrement();
    }

    /** Returns null if the matches are not worth caching. */
    static @Nullable Key createKey(long orderId, int startRow, int rowCount, CompiledFilter filter) {
        return filter.isRepeated() && rowCount >= MIN_ROW_COUNT
                ? new Key(orderId, startRow, filter.serialized())
                : null;
    }

    static @Nullable PositionSet findMatches(@Nullable Key key) {
        return key == null ? null : MATCHES.getIfPresent(key);
    }

    /** Resets the key's test count, so that evicted matches are rebuilt only after as many tests again. */
    static void putMatches(@Nullable Key key, PositionSet matches) {
        if (key != null) {
            MATCHES.put(key, matches);
            TEST_COUNTS.invalidate(key);
        }
    }

    /** Returns the counter of the candidates that queries have tested for lack of the key's matches. */
    static AtomicLong getTestCount(@Nullable Key key) {
        return key == null ? new AtomicLong() : TEST_COUNTS.get(key, _ -> new AtomicLong());
    }
}
