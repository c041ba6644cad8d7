package io.tidemark.index.keyword;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.PartitionSources.Source;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The terms of one query, looked up in the collection's blocks of one source. */
record SourceTerms(Source<KeywordIndex> source, List<BlockTerms> blocks) {
    /** Returns the sources that have rows of the collection. */
    static List<SourceTerms> findTerms(
            List<PartitionSources<KeywordIndex>> partitions,
            long collectionId,
            long snapshotTs,
            List<ByteString> terms) {
        List<Source<KeywordIndex>> sources = new ArrayList<>();
        partitions.forEach(partition -> sources.addAll(partition.sources()));
        // Each step is a short loop over all sources, so that their cache misses overlap.
        BlockSnapshot[][] snapshots = new BlockSnapshot[sources.size()][];
        int uncachedCount = 0;
        for (int i = 0; i < snapshots.length; i++) {
            snapshots[i] = sources.get(i).index().captureBlocks(collectionId, snapshotTs);
            uncachedCount += isCached(snapshots[i]) ? 0 : snapshots[i].length;
        }
        int[][] uncachedResults = BlockTerms.allocateResults(terms.size(), uncachedCount);
        List<BlockTerms> uncachedBlocks = new ArrayList<>(uncachedCount);
        List<SourceTerms> found = new ArrayList<>(snapshots.length);
        for (int i = 0; i < snapshots.length; i++) {
            BlockSnapshot[] blocks = snapshots[i];
            BlockTerms[] blockTerms = new BlockTerms[blocks.length];
            if (isCached(blocks)) {
                int[][] results =
                        TermLookup.findCachedTerms(terms, Lists.transform(Arrays.asList(blocks), BlockSnapshot::block));
                Arrays.setAll(blockTerms, index -> new BlockTerms(blocks[index], results, index));
            } else {
                for (int index = 0; index < blocks.length; index++) {
                    blockTerms[index] = new BlockTerms(blocks[index], uncachedResults, uncachedBlocks.size());
                    uncachedBlocks.add(blockTerms[index]);
                }
            }
            if (blocks.length > 0) {
                found.add(new SourceTerms(sources.get(i), Arrays.asList(blockTerms)));
            }
        }
        TermLookup.findTerms(TermBatch.copyOf(terms), uncachedBlocks);
        return found;
    }

    private static boolean isCached(BlockSnapshot[] blocks) {
        return blocks.length >= TermLookup.MIN_CACHED_BLOCK_COUNT && blocks[0].block() instanceof SegmentBlock;
    }

    SourceFilter createFilter(long collectionId, KeywordRequest request) {
        return new SourceFilter(source.rows(), collectionId, request.hasFilter() ? request.getFilter() : null);
    }
}
