package io.tidemark.index.keyword;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.tidemark.api.KeywordRequests;
import io.tidemark.api.proto.Candidates;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.Statistics;
import io.tidemark.index.io.ProtectedRead;
import io.tidemark.index.keyword.block.BlockTerms;
import io.tidemark.index.keyword.condition.ConditionalSearch;
import io.tidemark.index.keyword.scan.BlockFilter;
import io.tidemark.index.keyword.scan.Bm25;
import io.tidemark.index.keyword.scan.QueryBlock;
import io.tidemark.index.keyword.scan.QueryScan;
import io.tidemark.index.spi.PartitionSources;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/** Exact BM25 statistics and top-k over any number of partitions. Its methods run on the calling thread. */
public final class KeywordSearch {
    private KeywordSearch() {}

    /** Counts the collection's documents that are visible at {@code snapshotTs}. {@code terms} must be distinct. */
    public static Statistics computeStatistics(
            List<PartitionSources<KeywordIndex>> partitions,
            long collectionId,
            long snapshotTs,
            List<ByteString> terms,
            int fieldMask) {
        StatisticsCounter counter = new StatisticsCounter(terms.size());
        try (var _ = ProtectedRead.beginRead()) {
            var _ = TermLookup.findTerms(partitions, collectionId, snapshotTs, terms, fieldMask, counter);
        }
        return counter.toStatistics();
    }

    /** Returns the best hits of all partitions, scored with the request's statistics or else with their own. */
    public static Hits searchHits(
            List<PartitionSources<KeywordIndex>> partitions,
            long collectionId,
            long snapshotTs,
            KeywordRequest request) {
        return searchHits(partitions, collectionId, snapshotTs, request, () -> false, _ -> {});
    }

    /**
     * Throws {@code deadline_exceeded} if {@code isAbandoned} becomes true during a step that can visit every document.
     *
     * @param responseSizeCheck receives the bytes of the facets so far, and may throw
     */
    public static Hits searchHits(
            List<PartitionSources<KeywordIndex>> partitions,
            long collectionId,
            long snapshotTs,
            KeywordRequest request,
            BooleanSupplier isAbandoned,
            LongConsumer responseSizeCheck) {
        try (var _ = ProtectedRead.beginRead()) {
            return findHits(partitions, collectionId, snapshotTs, request, isAbandoned, responseSizeCheck);
        }
    }

    private static Hits findHits(
            List<PartitionSources<KeywordIndex>> partitions,
            long collectionId,
            long snapshotTs,
            KeywordRequest request,
            BooleanSupplier isAbandoned,
            LongConsumer responseSizeCheck) {
        int termCount = request.getTermsCount();

        StatisticsCounter counter = request.hasStatistics() ? null : new StatisticsCounter(termCount);
        List<BlockTerms> blocks = TermLookup.findTerms(
                partitions, collectionId, snapshotTs, request.getTermsList(), request.getTextFieldMask(), counter);
        Statistics statistics = counter == null ? request.getStatistics() : counter.toStatistics();
        checkArgument(
                statistics.getDocumentFrequenciesCount() == termCount,
                "The request has %s terms but %s document frequencies",
                termCount,
                statistics.getDocumentFrequenciesCount());
        Hits hits;
        try {
            if (KeywordRequests.computesAllMatches(request)) {
                hits = ConditionalSearch.searchHits(
                        blocks, collectionId, new Bm25(statistics), request, isAbandoned, responseSizeCheck);
            } else if (statistics.getTotalLength() == 0 || termCount == 0 || request.getHitCount() == 0) {
                return Hits.getDefaultInstance();
            } else {
                hits = new QueryScan(
                                listQueryBlocks(blocks, collectionId, request),
                                new Bm25(statistics),
                                request,
                                isAbandoned)
                        .findTopHits()
                        .toHits();
            }
        } finally {
            // The garbage collector frees the postings of a field view, which are read by address.
            Reference.reachabilityFence(blocks);
        }
        return request.getReturnsStatistics()
                ? hits.toBuilder().setStatistics(statistics).build()
                : hits;
    }

    /**
     * Returns the partitions' own statistics, and the rows that reach the request's floor with its estimated statistics. Of the
     * rows with one signature, it returns at most {@code hit_count}.
     */
    public static ReaderResponse.Builder searchCandidates(
            List<PartitionSources<KeywordIndex>> partitions,
            long collectionId,
            long snapshotTs,
            KeywordRequest request) {
        try (var _ = ProtectedRead.beginRead()) {
            return findCandidates(partitions, collectionId, snapshotTs, request);
        }
    }

    private static ReaderResponse.Builder findCandidates(
            List<PartitionSources<KeywordIndex>> partitions,
            long collectionId,
            long snapshotTs,
            KeywordRequest request) {
        StatisticsCounter counter = new StatisticsCounter(request.getTermsCount());
        List<BlockTerms> blocks = TermLookup.findTerms(
                partitions, collectionId, snapshotTs, request.getTermsList(), request.getTextFieldMask(), counter);
        Statistics statistics = counter.toStatistics();
        try {
            Candidates candidates = new QueryScan(
                            listQueryBlocks(blocks, collectionId, request),
                            new Bm25(request.getStatistics()),
                            request,
                            () -> false)
                    .findCandidates();

            return ReaderResponse.newBuilder().setStatistics(statistics).setCandidates(candidates.toByteString());
        } finally {
            Reference.reachabilityFence(blocks);
        }
    }

    /** Returns the blocks that can have a hit. */
    private static List<QueryBlock> listQueryBlocks(
            List<BlockTerms> blocks, long collectionId, KeywordRequest request) {
        List<QueryBlock> queryBlocks = new ArrayList<>(blocks.size());
        for (BlockTerms terms : blocks) {
            if (terms.hasPostings()) {
                BlockFilter filter = BlockFilter.createFilter(terms.getBlock(), collectionId, request);
                if (filter == null || !filter.isEmpty()) {
                    queryBlocks.add(new QueryBlock(terms, filter, null));
                }
            }
        }
        return queryBlocks;
    }
}
