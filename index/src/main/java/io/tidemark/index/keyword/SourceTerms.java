package io.tidemark.index.keyword;

import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.index.spi.PartitionSources.Source;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;

/** The terms of one query, looked up in the collection's blocks of one source. */
record SourceTerms(Source<KeywordIndex> source, List<BlockTerms> blocks) {
    /** Adds the rows that are visible at the query's snapshot. */
    void countVisibleRows(CollectionCounts counts) {
        int endedCount = distributeEndedRows();
        for (BlockTerms terms : blocks) {
            synchronized (terms.block) {
                terms.block.liveCounts.countVisibleRows(terms, endedCount, counts);
            }
        }
    }

    FixedBitSet findVisibleRows(BlockTerms terms) {
        int endedCount = distributeEndedRows();
        synchronized (terms.block) {
            return terms.block.liveCounts.findVisibleRows(terms, endedCount);
        }
    }

    SourceFilter createFilter(long collectionId, KeywordRequest request) {
        return new SourceFilter(source.rows(), collectionId, request.hasFilter() ? request.getFilter() : null);
    }

    /** Returns the length of the end log at the query's snapshot. */
    private int distributeEndedRows() {
        int endedCount = source.rows().countEndedRows(blocks.getFirst().snapshotTs);
        source.index().distributeEndedRows(endedCount);
        return endedCount;
    }
}
