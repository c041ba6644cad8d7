package io.tidemark.index.keyword;

import com.google.protobuf.ByteString;
import io.tidemark.api.TextFields;
import io.tidemark.index.keyword.block.BlockSnapshot;
import io.tidemark.index.keyword.block.BlockTerms;
import io.tidemark.index.keyword.segment.FieldViews;
import io.tidemark.index.keyword.term.TermBatch;
import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.PartitionSources.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Looks up a query's terms in all blocks. Each step runs for many blocks before the next one, so that their cache misses
 * overlap.
 */
final class TermLookup {
    /** The lines that this many lookups load stay in the L2 cache from one step to the next. */
    private static final int LOOKUPS_PER_BATCH = 256;

    private TermLookup() {}

    /**
     * Returns the collection's blocks that have searched rows, or their views of {@code fieldMask}.
     *
     * @param counter receives each block while its postings are in the CPU cache
     */
    static List<BlockTerms> findTerms(
            List<PartitionSources<KeywordIndex>> partitions,
            long collectionId,
            long snapshotTs,
            List<ByteString> terms,
            int fieldMask,
            @Nullable StatisticsCounter counter) {
        if (fieldMask != TextFields.ALL_FIELDS) {
            FieldViews.recordSearch(collectionId, fieldMask);
        }
        List<BlockSnapshot> snapshots = new ArrayList<>();
        List<IntFunction<ByteString>> textReaders = new ArrayList<>();
        for (PartitionSources<KeywordIndex> partition : partitions) {
            for (Source<KeywordIndex> source : partition.sources()) {
                for (BlockSnapshot snapshot : source.index().captureBlocks(collectionId, snapshotTs)) {
                    if (snapshot.rowCount == 0) {
                        continue;
                    }
                    if (fieldMask == TextFields.ALL_FIELDS) {
                        snapshots.add(snapshot);
                        textReaders.add(source.textReader());
                    } else {
                        snapshots.add(snapshot.selectFields(fieldMask));
                        textReaders.add(row ->
                                TextFields.selectFields(source.textReader().apply(row), fieldMask));
                    }
                }
            }
        }
        TermBatch keys = TermBatch.copyOf(terms);
        Prefetcher prefetcher = Prefetcher.getForThread();
        List<BlockTerms> blocks = new ArrayList<>(snapshots.size());
        int batchSize = 1 + LOOKUPS_PER_BATCH / Math.max(1, keys.count);
        for (int start = 0; start < snapshots.size(); start += batchSize) {
            int end = Math.min(snapshots.size(), start + batchSize);
            for (int step = 0; step < BlockSnapshot.PREFETCH_STEP_COUNT; step++) {
                int checksum = 0;
                for (int i = start; i < end; i++) {
                    checksum += snapshots.get(i).prefetchFields(step);
                }
                prefetcher.keepResult(checksum);
            }
            for (int i = start; i < end; i++) {
                snapshots.get(i).block.prefetchSlots(keys, prefetcher);
            }
            prefetcher.loadLines();
            for (int i = start; i < end; i++) {
                snapshots.get(i).block.prefetchTerms(keys, prefetcher);
            }
            prefetcher.loadLines();
            for (int i = start; i < end; i++) {
                blocks.add(BlockTerms.findTerms(snapshots.get(i), keys, textReaders.get(i)));
                if (counter != null) {
                    counter.addBlock(blocks.getLast());
                }
            }
        }
        return blocks;
    }
}
