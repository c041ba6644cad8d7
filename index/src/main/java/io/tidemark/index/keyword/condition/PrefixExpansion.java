package io.tidemark.index.keyword.condition;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.tidemark.index.keyword.block.Block;
import io.tidemark.index.keyword.segment.SegmentBlock;
import org.apache.lucene.util.FixedBitSet;

/** Finds the rows that have a term with one prefix. */
public final class PrefixExpansion {
    private static final int ENTRY_OVERHEAD_BYTES = 192;

    /** The rows of a prefix that costs fewer terms in a block are found again each time. */
    private static final int MIN_CACHED_TERM_COUNT = 512;

    /** The rows of short prefixes, shared by the process. Entries of closed segments reference no file, and age out. */
    private static final Cache<RowsKey, FixedBitSet> ROWS = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 32)
            .weigher((RowsKey key, FixedBitSet rows) ->
                    rows.length() / Byte.SIZE + key.prefix().size() + ENTRY_OVERHEAD_BYTES)
            .executor(Runnable::run)
            .build();

    private record RowsKey(long blockId, ByteString prefix) {}

    private PrefixExpansion() {}

    /** {@code prefix} is not empty, and like any token has no zero byte. */
    public static void addRows(Block block, ByteString prefix, FixedBitSet bits) {
        if (!(block instanceof SegmentBlock segmentBlock)) {
            block.addPrefixRows(prefix, bits);
            return;
        }
        // The request's bytes may alias a much larger buffer.
        RowsKey key = new RowsKey(segmentBlock.blockId, ByteString.copyFrom(prefix.toByteArray()));
        FixedBitSet cachedRows = ROWS.getIfPresent(key);
        FixedBitSet rows = cachedRows == null ? new FixedBitSet(bits.length()) : cachedRows;
        if (cachedRows == null && block.addPrefixRows(prefix, rows) >= MIN_CACHED_TERM_COUNT) {
            ROWS.put(key, rows);
        }
        bits.or(rows);
    }
}
