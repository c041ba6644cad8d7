package io.tidemark.index.vector;

import com.google.common.collect.Lists;
import io.tidemark.api.proto.Hits;
import io.tidemark.index.filter.CompiledFilter;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.PartitionSources.Source;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one query in a batch. It selects each partition's method from the live documents at the snapshot only,
 * because the method determines the result.
 */
final class QuerySearch {
    /** With fewer than one match in this many documents, scoring every match costs less than scanning lists. */
    private static final int MAX_LIST_DOCUMENTS_PER_MATCH = 60;

    /** The candidates that one hit requires grow with this power of the matches a hit. It affects only the cost. */
    private static final double CANDIDATE_EXPONENT = 0.27;

    private static final double MIN_CANDIDATES_PER_MISSING_ROW = 1.1;

    private final VectorQuery query;
    private final @Nullable CompiledFilter filter;
    private final int partitionCount;
    private final QueryScorer scorer;
    private final HitCollector hits;
    private final RowBuffer buffer;
    private final int minListDocumentCount;
    private final List<ApproximateSearch> approximateSearches = new ArrayList<>();
    private int startedPartitionCount;
    private int nextPredictionCount;

    /** @param minListDocumentCount a partition with at least this many of the collection's documents uses lists */
    QuerySearch(VectorQuery query, RowBuffer buffer, int minListDocumentCount, boolean isPredicting) {
        nextPredictionCount = isPredicting ? 1 : Integer.MAX_VALUE;
        this.query = query;
        this.buffer = buffer;
        filter = query.request().hasFilter()
                ? CompiledFilter.compileFilter(query.request().getFilter())
                : null;
        partitionCount = Math.max(1, query.request().getCollectionPartitionCount());
        scorer = QueryScorer.createScorer(query.request());
        hits = new HitCollector(query.request());
        this.minListDocumentCount = minListDocumentCount;
    }

    /** Returns the searches that finish the partition in one pass, or none if {@link #startPass} will return them. */
    List<SourceSearch> startPartition(PartitionSources<VectorIndex> partition) {
        int earlierCount = startedPartitionCount++;
        List<SourceRows> sources = new ArrayList<>();
        long documentCount = 0;
        for (Source<VectorIndex> source : partition.sources()) {
            SourceRows rows = new SourceRows(source, query, filter);
            int visibleCount = rows.countVisibleRows();
            documentCount += visibleCount;
            if (visibleCount > 0 && rows.getEstimatedMatchCount() > 0) {
                sources.add(rows);
            }
        }
        boolean usesLists = scorer instanceof EmbeddingScorer && documentCount >= minListDocumentCount;
        boolean isExact =
                query.request().getExact() || documentCount * partitionCount <= scorer.getMaxExactDocumentCount();
        if (!isExact
                && !usesLists
                && scorer instanceof EmbeddingScorer embeddingScorer
                && SinglePassSearch.isApplicable(documentCount, partitionCount)) {
            if (earlierCount >= nextPredictionCount) {
                nextPredictionCount = earlierCount + earlierCount / 4 + 1;
                hits.predictMinimumScore(
                        (double) earlierCount / query.partitions().size());
            }
            return SinglePassSearch.canFillPage(sources, partitionCount, embeddingScorer, buffer)
                    ? Lists.transform(sources, source -> new SinglePassSearch(source, embeddingScorer, hits, buffer))
                    : listExactSearches(sources);
        }
        LeadingScores leadingScores = new LeadingScores(partitionCount, usesLists);
        long maxMatchCount = SourceRows.sumEstimatedMatchCounts(sources);
        if (isExact
                // An approximate search would score every match too, so an upper bound can decide this.
                || maxMatchCount < leadingScores.countMissingRows()
                || (usesLists
                        && query.request().hasFilter()
                        && !hasMatches(sources, documentCount / MAX_LIST_DOCUMENTS_PER_MATCH))) {
            return listExactSearches(sources);
        }
        List<BlockLayout> layouts = sources.stream()
                .map(source -> scorer.createLayout(source, usesLists))
                .toList();
        double candidateCount = estimateCandidateCount(sources, documentCount, maxMatchCount, leadingScores);
        approximateSearches.add(
                new ApproximateSearch(layouts, scorer, leadingScores, (int) candidateCount, hits, buffer));
        return List.of();
    }

    private List<SourceSearch> listExactSearches(List<SourceRows> sources) {
        return Lists.transform(sources, source -> new ExactSearch(source, scorer, hits, buffer));
    }

    /** Returns a number of candidates, invisible ones included, that nearly always covers the required levels. */
    private double estimateCandidateCount(
            List<SourceRows> sources, long documentCount, long matchCount, LeadingScores leadingScores) {
        int hitCount = Math.max(
                leadingScores.getPessimisticRank(),
                query.request().getHitCount() / query.partitions().size());
        double rowCount = 0;
        for (SourceRows source : sources) {
            rowCount += source.getRange().getRowCount();
        }
        double liveCount = Math.max(
                MIN_CANDIDATES_PER_MISSING_ROW * leadingScores.countMissingRows(),
                hitCount * scorer.getCandidateFactor() * Math.pow((double) matchCount / hitCount, CANDIDATE_EXPONENT));
        return liveCount * Math.max(1, rowCount / documentCount);
    }

    /** Returns true if at least {@code requiredCount} live documents match the filter. */
    private boolean hasMatches(List<SourceRows> sources, long requiredCount) {
        long maxCount = 0;
        long minCount = 0;
        for (SourceRows source : sources) {
            maxCount += source.getEstimatedMatchCount();
            if (source.getFilterBits() != null) {
                int invisibleCount = source.getRange().getRowCount() - source.countVisibleRows();
                minCount += Math.max(0, source.getEstimatedMatchCount() - invisibleCount);
            }
        }
        if (maxCount < requiredCount || minCount >= requiredCount) {
            return minCount >= requiredCount;
        }
        long count = 0;
        for (SourceRows source : sources) {
            for (int block = source.getFirstBlock(); block < source.getEndBlock(); ) {
                block = source.listRows(block, source.getEndBlock(), buffer);
                if (source.getFilterBits() == null) {
                    count += Arrays.stream(buffer.rows, 0, buffer.count)
                            .filter(source::isMatch)
                            .count();
                } else {
                    source.removeInvisibleRows(buffer);
                    count += buffer.count;
                }
                if (count >= requiredCount) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Scores what the previous pass collected, and returns the searches of the next pass; none at the end. */
    List<SourceSearch> startPass() {
        // The partitions take turns, so that each stops as early as the hits of all allow.
        for (boolean hasProgressed = true; hasProgressed; ) {
            hasProgressed = false;
            for (ApproximateSearch search : approximateSearches) {
                hasProgressed |= search.scoreLevels();
            }
        }
        List<SourceSearch> searches = new ArrayList<>();
        approximateSearches.removeIf(search -> !searches.addAll(search.startScan()));
        return searches;
    }

    /** Returns false if the query must be repeated without predictions. */
    boolean isComplete() {
        return hits.isComplete();
    }

    Hits toHits() {
        return hits.toHits();
    }
}
