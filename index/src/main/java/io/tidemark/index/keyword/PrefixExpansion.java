package io.tidemark.index.keyword;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import java.util.List;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.FixedBitSet;

/**
 * Finds the rows that have a term with one prefix. Dictionaries are unordered, so it scans an array of each term's first
 * four bytes with SIMD. Collections that get no prefix query pay nothing for that array. Not thread-safe.
 */
final class PrefixExpansion {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    private static final int ENTRY_OVERHEAD_BYTES = 192;
    /** The rows of a prefix with fewer terms in a block are found again each time. */
    private static final int MIN_CACHED_TERM_COUNT = 512;

    /** The keys of segment blocks, shared by the process. An entry is dropped with its block. */
    private static final Cache<Block, int[]> KEYS = Caffeine.newBuilder()
            .weakKeys()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 16)
            .weigher((Block _, int[] keys) -> Integer.BYTES * keys.length + ENTRY_OVERHEAD_BYTES)
            .executor(Runnable::run)
            .build();

    /** The rows of short prefixes, shared by the process. Entries of closed segments reference no file, and age out. */
    private static final Cache<RowsKey, FixedBitSet> ROWS = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 32)
            .weigher((RowsKey key, FixedBitSet rows) ->
                    rows.length() / Byte.SIZE + key.prefix().size() + ENTRY_OVERHEAD_BYTES)
            .executor(Runnable::run)
            .build();

    private record RowsKey(long blockId, ByteString prefix) {}

    private final ByteString prefixBytes;
    private final TermBatch prefix;
    private final int prefixKey;
    private final int keyMask;
    private final TermBatch batch = new TermBatch(TermBatch.CAPACITY);
    private final int[] batchOrdinals = new int[TermBatch.CAPACITY];
    private int batchSize;

    /** {@code prefix} is not empty, and like any token has no zero byte. */
    PrefixExpansion(ByteString prefix) {
        prefixBytes = prefix;
        this.prefix = TermBatch.copyOf(List.of(prefix));
        prefixKey = createKey(this.prefix.firstWords[0]);
        keyMask = -1 >>> (Byte.SIZE * Math.max(0, Integer.BYTES - prefix.size()));
    }

    /** Returns a term's first four bytes, from its first word. */
    static int createKey(long firstWord) {
        return (int) firstWord;
    }

    void addRows(Block block, FixedBitSet bits) {
        if (!(block instanceof SegmentBlock segmentBlock)) {
            expandPrefix(block, block.listPrefixKeys(), bits);
            return;
        }
        RowsKey key = new RowsKey(segmentBlock.blockId, prefixBytes);
        FixedBitSet rows = ROWS.getIfPresent(key);
        if (rows == null) {
            rows = new FixedBitSet(bits.length());
            if (expandPrefix(block, KEYS.get(block, Block::listPrefixKeys), rows) >= MIN_CACHED_TERM_COUNT) {
                ROWS.put(key, rows);
            }
        }
        bits.or(rows);
    }

    /** Returns the number of terms that it examined. */
    private int expandPrefix(Block block, int[] keys, FixedBitSet bits) {
        int termCount = 0;
        for (int ordinal = findKey(keys, 0); ordinal < keys.length; ordinal = findKey(keys, ordinal + 1)) {
            termCount++;
            batchOrdinals[batchSize++] = ordinal;
            if (batchSize == TermBatch.CAPACITY) {
                addBatchRows(block, bits);
            }
        }
        addBatchRows(block, bits);
        return termCount;
    }

    /** Returns the first ordinal from {@code start} whose key matches, or the number of keys. */
    private int findKey(int[] keys, int start) {
        int ordinal = start;
        for (; ordinal <= keys.length - INTS.length(); ordinal += INTS.length()) {
            long matches = IntVector.fromArray(INTS, keys, ordinal)
                    .and(keyMask)
                    .eq(prefixKey)
                    .toLong();
            if (matches != 0) {
                return ordinal + Long.numberOfTrailingZeros(matches);
            }
        }
        while (ordinal < keys.length && (keys[ordinal] & keyMask) != prefixKey) {
            ordinal++;
        }
        return ordinal;
    }

    private void addBatchRows(Block block, FixedBitSet bits) {
        if (block instanceof SegmentBlock segmentBlock) {
            segmentBlock.prefetchTerms(batchOrdinals, batchSize);
        }
        boolean isKeyExact = prefixBytes.size() <= Integer.BYTES;
        if (!isKeyExact) {
            block.readTerms(batchOrdinals, batchSize, batch);
        }
        for (int i = 0; i < batchSize; i++) {
            if (isKeyExact || batch.hasPrefix(i, prefix)) {
                block.addTermRows(batchOrdinals[i], bits);
            }
        }
        batchSize = 0;
    }
}
