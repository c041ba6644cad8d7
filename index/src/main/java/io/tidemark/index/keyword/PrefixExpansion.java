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

    /** The keys of segment blocks, shared by the process. An entry is dropped with its block. */
    private static final Cache<Block, int[]> KEYS = Caffeine.newBuilder()
            .weakKeys()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 16)
            .weigher((Block _, int[] keys) -> Integer.BYTES * keys.length + 128)
            .executor(Runnable::run)
            .build();

    private final TermBatch prefix;
    private final int prefixKey;
    private final int keyMask;
    private final TermBatch batch = new TermBatch(TermBatch.CAPACITY);
    private final int[] batchOrdinals = new int[TermBatch.CAPACITY];
    private int batchSize;

    /** {@code prefix} is not empty, and like any token has no zero byte. */
    PrefixExpansion(ByteString prefix) {
        this.prefix = TermBatch.copyOf(List.of(prefix));
        prefixKey = createKey(this.prefix.firstWords[0]);
        keyMask = -1 >>> (Byte.SIZE * Math.max(0, Integer.BYTES - prefix.size()));
    }

    /** Returns a term's first four bytes, from its first word. */
    static int createKey(long firstWord) {
        return (int) firstWord;
    }

    void addRows(Block block, FixedBitSet bits) {
        int[] keys = block instanceof SegmentBlock ? KEYS.get(block, Block::listPrefixKeys) : block.listPrefixKeys();
        for (int ordinal = findKey(keys, 0); ordinal < keys.length; ordinal = findKey(keys, ordinal + 1)) {
            batchOrdinals[batchSize++] = ordinal;
            if (batchSize == TermBatch.CAPACITY) {
                addBatchRows(block, bits);
            }
        }
        addBatchRows(block, bits);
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

    /** Reading the terms together also overlaps the cache misses on their postings. */
    private void addBatchRows(Block block, FixedBitSet bits) {
        block.readTerms(batchOrdinals, batchSize, batch);
        for (int i = 0; i < batch.count; i++) {
            if (batch.hasPrefix(i, prefix)) {
                block.addTermRows(batchOrdinals[i], bits);
            }
        }
        batchSize = 0;
    }
}
