package io.tidemark.index.keyword;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.PartitionSources.Source;
import java.util.ArrayList;
import java.util.List;

/** The terms of one query, looked up in the collection's blocks of one source. */
record SourceTerms(Source<KeywordIndex> source, List<BlockTerms> blocks) {
    /** Returns the sources that have rows of the collection. */
    static List<SourceTerms> findTerms(
            List<PartitionSources<KeywordIndex>> partitions,
            long collectionId,
            long snapshotTs,
            List<ByteString> terms) {
        List<BlockTerms> uncachedBlocks = new ArrayList<>(32);
        List<SourceTerms> sources = new ArrayList<>(16);
        for (PartitionSources<KeywordIndex> partition : partitions) {
            for (Source<KeywordIndex> source : partition.sources()) {
                List<? extends Block> blocks = source.index().listBlocks(collectionId);
                if (blocks.isEmpty()) {
                    continue;
                }
                int endedCount = source.rows().countEndedRows(collectionId, snapshotTs);
                source.index().getEndLogCursor(blocks).distributeEndedRows(source.index(), collectionId, endedCount);
                boolean isCached =
                        blocks.size() >= TermLookup.MIN_CACHED_BLOCK_COUNT && source.index() instanceof SegmentIndex;
                int[][] results = isCached
                        ? TermLookup.findCachedTerms(terms, blocks)
                        : BlockTerms.allocateResults(terms.size(), blocks.size());
                List<BlockTerms> blockTerms = BlockTerms.createForBlocks(blocks, snapshotTs, endedCount, results);
                if (!isCached) {
                    uncachedBlocks.addAll(blockTerms);
                }
                sources.add(new SourceTerms(source, blockTerms));
            }
        }
        TermLookup.findTerms(TermBatch.copyOf(terms), uncachedBlocks);
        return sources;
    }

    SourceFilter createFilter(long collectionId, KeywordRequest request) {
        return new SourceFilter(source.rows(), collectionId, request.hasFilter() ? request.getFilter() : null);
    }
}
