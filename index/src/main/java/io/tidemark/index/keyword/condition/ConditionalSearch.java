package io.tidemark.index.keyword.condition;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.index.facet.RowCounter;
import io.tidemark.index.keyword.block.BlockTerms;
import io.tidemark.index.keyword.scan.BlockFilter;
import io.tidemark.index.keyword.scan.Bm25;
import io.tidemark.index.keyword.scan.QueryBlock;
import io.tidemark.index.keyword.scan.QueryScan;
import io.tidemark.index.keyword.scan.SearchTimeout;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.spi.TopHits;
import io.tidemark.text.Bm25Formula;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.apache.lucene.util.FixedBitSet;

/**
 * Answers a request with text conditions, a sort, a match count or facets. It computes the set of matches in each block,
 * which a plain request never needs.
 */
public final class ConditionalSearch {
    private ConditionalSearch() {}

    public static Hits searchHits(
            List<BlockTerms> blockTerms,
            long collectionId,
            Bm25 scorer,
            KeywordRequest request,
            BooleanSupplier isAbandoned,
            LongConsumer responseSizeCheck) {
        ConditionMatcher matcher = new ConditionMatcher(request.getConditions(), request.getTermsCount(), isAbandoned);
        List<BlockMatches> blocks = matchBlocks(blockTerms, collectionId, request, matcher, isAbandoned);
        Hits.Builder hits = Hits.newBuilder();
        if (isAggregated(request)) {
            blocks.forEach(BlockMatches::verifyAllRows);
            aggregateMatches(blocks, request, isAbandoned, responseSizeCheck, hits);
        }
        if (request.getHitCount() > 0) {
            hits.mergeFrom(
                    request.hasSort()
                            ? new SortedHits(request).collectHits(blocks, scorer, isAbandoned)
                            : rankMatches(blocks, scorer, request, isAbandoned));
        }
        return hits.build();
    }

    private static boolean isAggregated(KeywordRequest request) {
        return request.getReturnsMatchCount() || request.getFacetFieldsCount() > 0;
    }

    private static List<BlockMatches> matchBlocks(
            List<BlockTerms> blockTerms,
            long collectionId,
            KeywordRequest request,
            ConditionMatcher matcher,
            BooleanSupplier isAbandoned) {
        List<BlockMatches> blocks = new ArrayList<>();
        CandidateIds candidates = new CandidateIds(request.getCandidateIdsList());
        for (BlockTerms terms : blockTerms) {
            SearchTimeout.checkTimeout(isAbandoned, ConditionMatcher.MATCH_STEP);
            BlockFilter filter = BlockFilter.createFilter(terms.getBlock(), collectionId, request);
            if (filter == null || !filter.isEmpty()) {
                BlockMatches block = matcher.matchRows(terms, candidates.findVisibleRows(terms.snapshot()), filter);
                terms.releasePostings();
                if (!block.rows.scanIsEmpty()) {
                    blocks.add(block);
                }
            }
        }
        return blocks;
    }

    private static void aggregateMatches(
            List<BlockMatches> blocks,
            KeywordRequest request,
            BooleanSupplier isAbandoned,
            LongConsumer responseSizeCheck,
            Hits.Builder hits) {
        if (request.getReturnsMatchCount()) {
            hits.setMatchCount(
                    blocks.stream().mapToLong(BlockMatches::countMatches).sum());
        }
        Runnable deadlineCheck = () -> {
            if (isAbandoned.getAsBoolean()) {
                throw new TidemarkException(
                        ErrorCode.DEADLINE_EXCEEDED,
                        "The search exceeded timeout_ms while it counted 'facets'; request fewer, or narrow the query");
            }
        };
        long sizeBytes = 0;
        for (String field : request.getFacetFieldsList()) {
            RowCounter counter = RowCounter.createCounter(request, field);
            for (BlockMatches block : blocks) {
                deadlineCheck.run();
                counter.countRows(block.toRowSet());
            }
            ByteString facet = counter.toFacet(deadlineCheck).toByteString();
            sizeBytes += facet.size();
            responseSizeCheck.accept(sizeBytes);
            hits.addFacets(facet);
        }
    }

    /** Only the matches that have a query term are scanned. The others tie at the prefix score or at 0. */
    private static Hits rankMatches(
            List<BlockMatches> blocks, Bm25 scorer, KeywordRequest request, BooleanSupplier isAbandoned) {
        List<QueryBlock> scannedBlocks = new ArrayList<>();
        for (BlockMatches block : blocks) {
            if (block.rows.intersects(block.termRows)) {
                scannedBlocks.add(new QueryBlock(block.terms, block.filter, new MatchSelection(block)));
            }
        }
        long rowCount = scannedBlocks.stream()
                .mapToLong(block -> block.selectedRowCount)
                .sum();
        TopHits topHits = new QueryScan(
                        scannedBlocks,
                        /* sampleBlockCount= */ 0,
                        rowCount,
                        scorer,
                        request,
                        QueryScan.Output.TOP_HITS,
                        isAbandoned)
                .findTopHits();
        for (boolean hasPrefix : new boolean[] {true, false}) {
            for (BlockMatches block : blocks) {
                offerRowsWithoutTerms(block, hasPrefix, request, topHits);
            }
        }
        return topHits.toHits();
    }

    private static void offerRowsWithoutTerms(
            BlockMatches block, boolean hasPrefix, KeywordRequest request, TopHits topHits) {
        float score = hasPrefix ? (float) Bm25Formula.PREFIX_SCORE : 0;
        float afterScore = request.hasAfter() ? request.getAfter().getScore() : Float.POSITIVE_INFINITY;
        if (score < topHits.getMinimumScore() || score > afterScore) {
            return;
        }
        FixedBitSet ranks = block.findRanks(block.findRowsWithoutTerms(score));
        Rows rows = block.terms.getBlock().rows;
        block.visitById(ranks, score == afterScore ? request.getAfter().getId() : null, rank -> {
            int row = block.terms.getBlock().fromRank(rank);
            int sourceRow = block.terms.getBlock().getSourceRowAtRank(rank);
            if (!topHits.isCompetitive(score, rows, sourceRow)) {
                return false;
            }
            return !block.verifyRow(row)
                    || block.getPrefixScore(row) != score
                    || topHits.offerHit(score, rows, sourceRow);
        });
    }
}
