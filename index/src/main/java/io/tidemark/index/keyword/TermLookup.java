package io.tidemark.index.keyword;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.tidemark.index.memory.Prefetcher;
import java.util.ArrayList;
import java.util.List;

/**
 * Looks up a query's terms in the dictionaries of blocks. A large segment has hundreds of them, and is asked for the
 * same terms by the statistics round and by the search, so its results are cached as one array for each term.
 */
final class TermLookup {
    /** The lines that this many lookups load stay in the L2 cache from one step to the next. */
    private static final int LOOKUPS_PER_BATCH = 1024;
    /** With fewer blocks, the lookups are about as fast as the cache. */
    static final int MIN_CACHED_BLOCK_COUNT = 16;

    private static final int ENTRY_OVERHEAD_BYTES = 192;

    /** Shared by the process. Entries of closed segments reference no file, and age out. */
    private static final Cache<CacheKey, int[]> RESULTS = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 32)
            .weigher((CacheKey key, int[] results) ->
                    Integer.BYTES * results.length + key.term().size() + ENTRY_OVERHEAD_BYTES)
            .executor(Runnable::run)
            .build();

    private record CacheKey(long firstBlockId, ByteString term) {}

    private TermLookup() {}

    /** Runs each lookup step for many blocks before the next one, so that their cache misses overlap. */
    static void findTerms(TermBatch keys, List<BlockTerms> blocks) {
        Prefetcher prefetcher = Prefetcher.getForThread();
        int batchSize = 1 + LOOKUPS_PER_BATCH / Math.max(1, keys.count);
        int[] slots = new int[Math.min(batchSize, blocks.size()) * keys.count];
        for (int start = 0; start < blocks.size(); start += batchSize) {
            int end = Math.min(blocks.size(), start + batchSize);
            int checksum = 0;
            for (int i = start; i < end; i++) {
                checksum += blocks.get(i).block.prefetchFields();
            }
            for (int i = start; i < end; i++) {
                if (blocks.get(i).block instanceof HeadBlock block) {
                    checksum += block.prefetchSlots(keys);
                }
            }
            prefetcher.keepResult(checksum);
            for (int i = start; i < end; i++) {
                if (blocks.get(i).block instanceof SegmentBlock block) {
                    block.prefetchSlots(keys, prefetcher);
                }
            }
            prefetcher.loadLines();
            for (int i = start; i < end; i++) {
                if (blocks.get(i).block instanceof SegmentBlock block) {
                    block.prefetchRecords(keys, slots, (i - start) * keys.count, prefetcher);
                }
            }
            prefetcher.loadLines();
            for (int i = start; i < end; i++) {
                switch (blocks.get(i).block) {
                    case SegmentBlock block -> block.findTerms(keys, slots, (i - start) * keys.count, blocks.get(i));
                    case HeadBlock block -> block.findTerms(keys, blocks.get(i));
                }
            }
        }
    }

    /**
     * Returns read-only results in the form of {@link BlockTerms#allocateResults}.
     *
     * @param blocks all of one collection's blocks in one segment
     */
    static int[][] findCachedTerms(List<ByteString> terms, List<? extends Block> blocks) {
        long firstBlockId = ((SegmentBlock) blocks.getFirst()).blockId;
        int[][] results = new int[terms.size()][];
        List<ByteString> missingTerms = new ArrayList<>();
        for (int term = 0; term < results.length; term++) {
            int[] cached = RESULTS.getIfPresent(new CacheKey(firstBlockId, terms.get(term)));
            if (cached == null) {
                missingTerms.add(terms.get(term));
            } else {
                results[term] = cached;
            }
        }
        if (missingTerms.isEmpty()) {
            return results;
        }
        int[][] found = BlockTerms.allocateResults(missingTerms.size(), blocks.size());
        // A segment's results are the same at every snapshot.
        findTerms(TermBatch.copyOf(missingTerms), BlockTerms.createForBlocks(blocks, 0, 0, found));
        for (int term = 0, missing = 0; term < results.length; term++) {
            if (results[term] == null) {
                results[term] = found[missing++];
                // The request's bytes may alias a much larger buffer.
                ByteString bytes = ByteString.copyFrom(terms.get(term).toByteArray());
                RESULTS.put(new CacheKey(firstBlockId, bytes), results[term]);
            }
        }
        return results;
    }
}
