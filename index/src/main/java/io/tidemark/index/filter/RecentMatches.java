package io.tidemark.index.filter;

import com.google.protobuf.ByteString;
import io.tidemark.index.attribute.RowRange;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The matches of repeated filters in the small collections of one segment. A query on many small partitions spends more time on looking
 * its filter's values up than on their rows, and {@link FilterCache} saves only the latter. Thread-safe.
 */
final class RecentMatches {
    /** An entry then takes at most 2 KiB. */
    private static final int MAX_ROW_COUNT = 1 << 13;

    private static final int MAX_FILTER_BYTES = 1 << 9;
    private static final int INDEX_BITS = 5;

    /** Direct-mapped. A race only evaluates a filter again: final fields publish an entry safely. */
    private final @Nullable Entry[] entries = new Entry[1 << INDEX_BITS];

    private record Entry(int hash, RowRange range, ByteString filter, FixedBitSet bits, int matchCount) {}

    static boolean isCacheable(RowRange range, CompiledFilter filter) {
        return filter.isRepeated()
                && range.getRowCount() <= MAX_ROW_COUNT
                && filter.serialized().size() <= MAX_FILTER_BYTES;
    }

    @Nullable
    BitmapMatcher findMatches(RowRange range, CompiledFilter filter) {
        int hash = computeHash(range, filter);
        Entry entry = entries[hash >>> -INDEX_BITS];
        return entry != null
                        && entry.hash() == hash
                        && entry.range().equals(range)
                        && entry.filter().equals(filter.serialized())
                ? new BitmapMatcher(range.startRow(), entry.bits(), entry.matchCount())
                : null;
    }

    /** The caller must not change {@code bits} afterwards. */
    BitmapMatcher putMatches(RowRange range, CompiledFilter filter, FixedBitSet bits) {
        int hash = computeHash(range, filter);
        Entry entry = new Entry(hash, range, filter.serialized(), bits, bits.cardinality());
        entries[hash >>> -INDEX_BITS] = entry;
        return new BitmapMatcher(range.startRow(), bits, entry.matchCount());
    }

    private static int computeHash(RowRange range, CompiledFilter filter) {
        return (filter.serialized().hashCode() + range.startRow()) * 0x9E3779B1;
    }
}
