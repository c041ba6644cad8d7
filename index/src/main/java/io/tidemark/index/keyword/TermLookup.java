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

    private static final int INTS_PER_BLOCK = 3;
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
        for (int start = 0; start < blocks.size(); start += batchSize) {
            int end = Math.min(blocks.size(), start + batchSize);
            for (int i = start; i < end; i++) {
                if (blocks.get(i).block instanceof SegmentBlock block) {
                    block.prefetchSlots(keys, prefetcher);
                }
            }
            prefetcher.loadLines();
            for (int i = start; i < end; i++) {
                if (blocks.get(i).block instanceof SegmentBlock block) {
                    block.prefetchRecords(keys, blocks.get(i), prefetcher);
                }
            }
            prefetcher.loadLines();
            for (int i = start; i < end; i++) {
                blocks.get(i).block.findTerms(keys, blocks.get(i));
            }
        }
    }

    /** {@code blocks} are all of one collection's blocks in one segment. */
    static void findCachedTerms(List<ByteString> terms, List<BlockTerms> blocks) {
        long firstBlockId = ((SegmentBlock) blocks.getFirst().block).blockId;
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
        if (!missingTerms.isEmpty()) {
            List<BlockTerms> found = blocks.stream()
                    .map(block -> block.createForOtherTerms(missingTerms.size()))
                    .toList();
            findTerms(TermBatch.copyOf(missingTerms), found);
            for (int term = 0, missing = 0; term < results.length; term++) {
                if (results[term] == null) {
                    results[term] = packResults(found, missing++);
                    // The request's bytes may alias a much larger buffer.
                    RESULTS.put(
                            new CacheKey(
                                    firstBlockId,
                                    ByteString.copyFrom(terms.get(term).toByteArray())),
                            results[term]);
                }
            }
        }
        for (int index = 0; index < blocks.size(); index++) {
            unpackResults(results, INTS_PER_BLOCK * index, blocks.get(index));
        }
    }

    private static int[] packResults(List<BlockTerms> blocks, int term) {
        int[] results = new int[INTS_PER_BLOCK * blocks.size()];
        int index = 0;
        for (BlockTerms block : blocks) {
            results[index++] = block.ordinals[term];
            results[index++] = block.postingOffsets[term];
            results[index++] = (block.maxImpacts[term] << Character.SIZE) | block.postingCounts[term];
        }
        return results;
    }

    private static void unpackResults(int[][] results, int index, BlockTerms block) {
        for (int term = 0; term < results.length; term++) {
            block.ordinals[term] = results[term][index];
            block.postingOffsets[term] = results[term][index + 1];
            block.maxImpacts[term] = results[term][index + 2] >>> Character.SIZE;
            block.postingCounts[term] = results[term][index + 2] & 0xFFFF;
        }
    }
}
