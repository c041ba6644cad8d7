package io.tidemark.index.keyword;

import com.google.protobuf.ByteString;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.Statistics;
import io.tidemark.index.keyword.block.BlockSnapshot;
import io.tidemark.index.keyword.block.BlockTerms;
import io.tidemark.index.keyword.postings.Postings;
import io.tidemark.index.keyword.segment.FieldViews;
import io.tidemark.index.keyword.term.TermBatch;
import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.PartitionSources.Source;
import java.lang.ref.Reference;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Looks up and counts the distinct terms of several queries in all blocks of a collection. Not thread-safe. */
final class TermLookup {
    /** The lines that this many lookups load stay in the L2 cache from one step to the next. */
    private static final int LOOKUPS_PER_STEP = 256;
    // The objects, bitmaps and frequent postings of a slice of blocks stay in the L2 cache from one query to the next.
    private static final int MAX_SLICE_BLOCK_COUNT = 24;
    private static final int MAX_SLICE_ROW_COUNT = 65_536;

    /** A block with fewer rows raises the threshold soon enough by itself. */
    private static final int MIN_SAMPLED_ROW_COUNT = 65_536;
    /** A block with less than one in this many of the rows is a good enough sample itself. */
    private static final int MAIN_BLOCK_DIVISOR = 5;
    /** A sample ends once it has one in this many of the rows. */
    private static final int SAMPLE_DIVISOR = 16;

    final long collectionId;
    private final boolean hasFieldViews;
    /** Those that have searched rows: the sample, and then large ones first. */
    private final List<SearchedBlock> blocks = new ArrayList<>();

    private final Map<ByteString, Integer> termIndexes = new LinkedHashMap<>();
    private int sampleBlockCount;
    private long rowCount;
    private long documentCount;
    private long totalLength;
    private long[] documentFrequencies = {};

    private static final class SearchedBlock {
        final BlockSnapshot snapshot;
        final IntFunction<ByteString> textReader;
        final int sizeClass;

        /** Null if the {@link PostingsBudget} had no room. */
        @Nullable
        Postings @Nullable [] postings;

        SearchedBlock(BlockSnapshot snapshot, IntFunction<ByteString> textReader) {
            this.snapshot = snapshot;
            this.textReader = textReader;
            sizeClass = Integer.numberOfLeadingZeros(snapshot.rowCount);
        }
    }

    /** Captures the collection's blocks, or their views of {@code fieldMask}. */
    TermLookup(List<PartitionSources<KeywordIndex>> partitions, long collectionId, long snapshotTs, int fieldMask) {
        this.collectionId = collectionId;
        hasFieldViews = fieldMask != TextFields.ALL_FIELDS;
        if (hasFieldViews) {
            FieldViews.recordSearch(collectionId, fieldMask);
        }
        for (PartitionSources<KeywordIndex> partition : partitions) {
            for (Source<KeywordIndex> source : partition.sources()) {
                for (BlockSnapshot snapshot : source.index().captureBlocks(collectionId, snapshotTs)) {
                    if (snapshot.rowCount > 0) {
                        addBlock(snapshot, source.textReader(), fieldMask);
                    }
                }
            }
        }
        blocks.sort(Comparator.comparingInt(block -> block.sizeClass));
    }

    private void addBlock(BlockSnapshot snapshot, IntFunction<ByteString> textReader, int fieldMask) {
        rowCount += snapshot.rowCount;
        blocks.add(
                fieldMask == TextFields.ALL_FIELDS
                        ? new SearchedBlock(snapshot, textReader)
                        : new SearchedBlock(
                                snapshot.selectFields(fieldMask),
                                row -> TextFields.selectFields(textReader.apply(row), fieldMask)));
    }

    /**
     * Moves a few smaller blocks, the <i>sample</i>, before the blocks that have most of the rows. Their hits predict a threshold,
     * without which the first ranges of a large block would add up all terms.
     */
    void moveSampleToFront() {
        int start = 0;
        while (start < blocks.size()
                && blocks.get(start).snapshot.rowCount
                        >= Math.max(MIN_SAMPLED_ROW_COUNT, rowCount / MAIN_BLOCK_DIVISOR)) {
            start++;
        }
        // A partition's smallest blocks have its most often edited documents, which are least typical.
        int maxEnd = Math.min(blocks.size(), 2 * start);
        int end = start;
        for (long sampleRowCount = 0; end < maxEnd && sampleRowCount < rowCount / SAMPLE_DIVISOR; end++) {
            sampleRowCount += blocks.get(end).snapshot.rowCount;
        }
        sampleBlockCount = end - start;
        Collections.rotate(blocks.subList(0, end), sampleBlockCount);
    }

    int getSampleBlockCount() {
        return sampleBlockCount;
    }

    /** Precedes {@link #findTerms}. Returns the index of each term. */
    int[] addTerms(List<ByteString> terms) {
        int[] indexes = new int[terms.size()];
        for (int i = 0; i < indexes.length; i++) {
            indexes[i] = termIndexes.computeIfAbsent(terms.get(i), _ -> termIndexes.size());
        }
        return indexes;
    }

    /** With few terms, each step runs for many blocks before the next one, so that their cache misses overlap. */
    void findTerms(boolean countsDocuments, PostingsBudget budget) {
        TermBatch keys = TermBatch.copyOf(termIndexes.keySet());
        documentFrequencies = new long[keys.count];
        int stepSize = 1 + LOOKUPS_PER_STEP / Math.max(1, keys.count);
        for (int start = 0; start < blocks.size(); start += stepSize) {
            int end = Math.min(blocks.size(), start + stepSize);
            prefetchBlocks(start, end, keys);
            for (int i = start; i < end; i++) {
                SearchedBlock block = blocks.get(i);
                @Nullable Postings[] postings = block.snapshot.findTerms(keys);
                try {
                    if (countsDocuments) {
                        countDocuments(block.snapshot, postings);
                    }
                } finally {
                    // The garbage collector frees the postings of a field view, which are read by address.
                    Reference.reachabilityFence(postings);
                }
                if (budget.tryReserve(estimateSizeBytes(postings))) {
                    block.postings = postings;
                } else if (!countsDocuments) {
                    return;
                }
            }
        }
    }

    /** Includes the copy of the array that {@link #viewBlocks} makes. */
    private long estimateSizeBytes(@Nullable Postings[] postings) {
        long sizeBytes = 2L * Integer.BYTES * postings.length;
        for (Postings termPostings : postings) {
            sizeBytes += termPostings == null ? 0 : termPostings.estimateSizeBytes(hasFieldViews);
        }
        return sizeBytes;
    }

    private void prefetchBlocks(int start, int end, TermBatch keys) {
        Prefetcher prefetcher = Prefetcher.getForThread();
        for (int step = 0; step < BlockSnapshot.PREFETCH_STEP_COUNT; step++) {
            int checksum = 0;
            for (int i = start; i < end; i++) {
                checksum += blocks.get(i).snapshot.prefetchFields(step);
            }
            prefetcher.keepResult(checksum);
        }
        for (int i = start; i < end; i++) {
            blocks.get(i).snapshot.block.prefetchSlots(keys, prefetcher);
        }
        prefetcher.loadLines();
    }

    private void countDocuments(BlockSnapshot snapshot, @Nullable Postings[] postings) {
        documentCount += snapshot.countDocuments();
        totalLength += snapshot.sumLengths();
        for (int term = 0; term < postings.length; term++) {
            Postings termPostings = postings[term];
            documentFrequencies[term] += termPostings == null ? 0 : snapshot.countDocuments(termPostings);
        }
    }

    /** Requires that {@link #findTerms} has counted the documents. */
    Statistics getStatistics(int[] terms) {
        Statistics.Builder statistics =
                Statistics.newBuilder().setDocumentCount(documentCount).setTotalLength(totalLength);
        for (int term : terms) {
            statistics.addDocumentFrequencies(documentFrequencies[term]);
        }
        return statistics.build();
    }

    int getBlockCount() {
        return blocks.size();
    }

    /** Returns the number of searched rows in all blocks. */
    long getRowCount() {
        return rowCount;
    }

    /** Returns the end of the blocks from {@code start} that all queries scan before the next ones. */
    int findSliceEnd(int start) {
        int end = start;
        for (long sliceRowCount = 0;
                end < Math.min(blocks.size(), start + MAX_SLICE_BLOCK_COUNT) && sliceRowCount < MAX_SLICE_ROW_COUNT;
                end++) {
            sliceRowCount += blocks.get(end).snapshot.rowCount;
        }
        return end;
    }

    private TermBatch copyKeys(int[] terms) {
        List<ByteString> allTerms = List.copyOf(termIndexes.keySet());
        return TermBatch.copyOf(Arrays.stream(terms).mapToObj(allTerms::get).toList());
    }

    /** Returns the blocks with the postings of {@code terms}, in a list that creates an element at each access. */
    List<BlockTerms> viewBlocks(int[] terms) {
        return new AbstractList<>() {
            private @Nullable TermBatch keys;

            @Override
            public BlockTerms get(int index) {
                SearchedBlock block = blocks.get(index);
                @Nullable Postings[] allPostings = block.postings;
                if (allPostings == null) {
                    keys = keys == null ? copyKeys(terms) : keys;
                    return BlockTerms.createTransient(block.snapshot, keys, block.textReader);
                }
                @Nullable Postings[] postings = new Postings[terms.length];
                for (int i = 0; i < terms.length; i++) {
                    postings[i] = allPostings[terms[i]];
                }
                return new BlockTerms(block.snapshot, postings, block.textReader);
            }

            @Override
            public int size() {
                return blocks.size();
            }
        };
    }
}
