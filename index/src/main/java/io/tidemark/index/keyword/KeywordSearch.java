package io.tidemark.index.keyword;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.tidemark.api.KeywordRequests;
import io.tidemark.api.proto.Candidates;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.Statistics;
import io.tidemark.index.spi.PartitionSources;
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
            List<ByteString> terms) {
        return countVisibleRows(SourceTerms.findTerms(partitions, collectionId, snapshotTs, terms), terms.size());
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
        int termCount = request.getTermsCount();

        List<SourceTerms> sources = SourceTerms.findTerms(partitions, collectionId, snapshotTs, request.getTermsList());
        Statistics statistics =
                request.hasStatistics() ? request.getStatistics() : countVisibleRows(sources, termCount);
        checkArgument(
                statistics.getDocumentFrequenciesCount() == termCount,
                "The request has %s terms but %s document frequencies",
                termCount,
                statistics.getDocumentFrequenciesCount());
        Hits hits;
        if (KeywordRequests.computesAllMatches(request)) {
            hits = ConditionalSearch.searchHits(
                    sources, collectionId, new Bm25(statistics), request, isAbandoned, responseSizeCheck);
        } else if (statistics.getTotalLength() == 0 || termCount == 0 || request.getHitCount() == 0) {
            return Hits.getDefaultInstance();
        } else {
            hits = QueryScan.findTopHits(
                            listQueryBlocks(sources, collectionId, request), new Bm25(statistics), request, isAbandoned)
                    .toHits();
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
        List<SourceTerms> sources = SourceTerms.findTerms(partitions, collectionId, snapshotTs, request.getTermsList());
        Statistics statistics = countVisibleRows(sources, request.getTermsCount());
        Candidates candidates = QueryScan.findCandidates(
                listQueryBlocks(sources, collectionId, request), new Bm25(request.getStatistics()), request);
        return ReaderResponse.newBuilder().setStatistics(statistics).setCandidates(candidates.toByteString());
    }

    private static Statistics countVisibleRows(List<SourceTerms> sources, int termCount) {
        CollectionCounts counts = new CollectionCounts(termCount);
        for (SourceTerms source : sources) {
            for (BlockTerms terms : source.blocks()) {
                counts.prefetchResult += terms.block.liveCounts.prefetchFrequencies(terms);
            }
        }
        for (SourceTerms source : sources) {
            for (BlockTerms terms : source.blocks()) {
                terms.block.liveCounts.countVisibleRows(terms, counts);
            }
        }
        return counts.toStatistics();
    }

    /** Returns the blocks that can have a hit. */
    private static List<QueryBlock> listQueryBlocks(
            List<SourceTerms> sources, long collectionId, KeywordRequest request) {
        List<QueryBlock> blocks = new ArrayList<>();
        for (SourceTerms source : sources) {
            SourceFilter filter = source.createFilter(collectionId, request);
            for (BlockTerms terms : source.blocks()) {
                if (terms.rowCount > 0 && !filter.isEmpty()) {
                    filter.addBlock(terms, blocks);
                }
            }
        }
        return blocks;
    }
}
