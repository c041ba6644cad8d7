package io.tidemark.index.keyword;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.PartitionSources.Source;
import java.util.ArrayList;
import java.util.List;

/** The terms of one query, looked up in the collection's blocks of one source. */
record SourceTerms(Source<KeywordIndex> source, List<BlockTerms> blocks) {
    /** The lines that this many lookups load stay in the L2 cache from one step to the next. */
    private static final int LOOKUPS_PER_BATCH = 1024;

    /** Returns the sources that have rows of the collection. */
    static List<SourceTerms> findTerms(
            List<PartitionSources<KeywordIndex>> partitions,
            long collectionId,
            long snapshotTs,
            List<ByteString> terms) {
        TermBatch keys = TermBatch.copyOf(terms);
        List<BlockTerms> allBlocks = new ArrayList<>(32);
        List<SourceTerms> sources = new ArrayList<>(16);
        for (PartitionSources<KeywordIndex> partition : partitions) {
            for (Source<KeywordIndex> source : partition.sources()) {
                List<? extends Block> blocks = source.index().listBlocks(collectionId);
                if (blocks.isEmpty()) {
                    continue;
                }
                int endedCount = source.rows().countEndedRows(snapshotTs);
                source.index().distributeEndedRows(endedCount);
                List<BlockTerms> blockTerms = new ArrayList<>(blocks.size());
                for (Block block : blocks) {
                    BlockTerms created = new BlockTerms(block, snapshotTs, endedCount, keys.count);
                    blockTerms.add(created);
                    allBlocks.add(created);
                }
                sources.add(new SourceTerms(source, blockTerms));
            }
        }
        findTerms(keys, allBlocks);
        return sources;
    }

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

    SourceFilter createFilter(long collectionId, KeywordRequest request) {
        return new SourceFilter(source.rows(), collectionId, request.hasFilter() ? request.getFilter() : null);
    }
}
