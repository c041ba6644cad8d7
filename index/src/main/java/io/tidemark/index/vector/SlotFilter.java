package io.tidemark.index.vector;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * What a scan of {@link InvertedLists} knows about a filter before it maps slots to rows.
 *
 * @param zones the zones of the lists that have a match
 * @param slotBits the matches in slot order, or null if reordering them would cost more than it saves
 */
record SlotFilter(long zones, @Nullable FixedBitSet slotBits) {
    static final long ALL_ZONES = -1L;

    /** With fewer than one match in this many scanned rows, reordering costs less than rejecting one query's candidates. */
    private static final int MAX_ROWS_PER_MATCH = 40;

    /** Reordering a denser filter costs as much as several queries. */
    private static final int REORDERING_USE_COUNT = 8;

    private static final int ENTRY_OVERHEAD_BYTES = 128;

    private record Entry(SlotFilter filter, int useCount) {}

    /** Keyed by identity: a segment returns the same bit set while its own cache holds the filter. */
    private static final Cache<FixedBitSet, Entry> ENTRIES = Caffeine.newBuilder()
            .weakKeys()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 16)
            .weigher((FixedBitSet rowBits, Entry entry) ->
                    ENTRY_OVERHEAD_BYTES + (entry.filter().slotBits() == null ? 0 : rowBits.length() / Byte.SIZE))
            .executor(Runnable::run)
            .build();

    static SlotFilter findFilter(SourceRows source, InvertedLists lists) {
        FixedBitSet rowBits = source.getFilterBits();
        if (rowBits == null) {
            return new SlotFilter(ALL_ZONES, null);
        }
        Entry entry = ENTRIES.getIfPresent(rowBits);
        if (entry == null) {
            entry = new Entry(new SlotFilter(lists.findZones(rowBits), null), 0);
        }
        SlotFilter filter = entry.filter();
        if (filter.slotBits() == null) {
            long scannedRowCount = (long) rowBits.length() * Long.bitCount(filter.zones()) / Long.SIZE;
            if (entry.useCount() >= REORDERING_USE_COUNT
                    || source.getEstimatedMatchCount() < scannedRowCount / MAX_ROWS_PER_MATCH) {
                filter = new SlotFilter(ALL_ZONES, lists.convertToSlotOrder(rowBits));
            }
            ENTRIES.put(rowBits, new Entry(filter, entry.useCount() + 1));
        }
        return filter;
    }
}
