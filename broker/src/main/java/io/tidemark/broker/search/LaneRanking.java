package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.FieldProbe;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.StatisticsRequest;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.broker.catalog.ClientVectors;
import io.tidemark.query.merge.LaneHit;
import io.tidemark.query.merge.Ranking;
import io.tidemark.query.merge.ResultMerger;
import io.tidemark.query.proof.CandidateProof;
import io.tidemark.query.proof.KeywordProbe;
import io.tidemark.text.Embedding;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The top hits of one lane over a whole collection, usually from one round to all partitions. Each reader returns only the
 * hits that its share of the partitions is likely to contribute, and the round is repeated if one may hold more.
 */
final class LaneRanking {
    private static final ByteString ZERO_VECTOR = ByteString.copyFrom(new byte[Embedding.DIMENSION_COUNT]);

    /**
     * @param statistics those that the keyword scores used
     * @param fieldTypes the answers to the field probes
     * @param omitsMatches whether the approximate ranking lacks a match; with {@code hitCount} hits, false proves nothing
     */
    record Result(
            List<LaneHit> hits,
            Statistics statistics,
            Aggregation.Counts counts,
            List<Integer> fieldTypes,
            boolean omitsMatches) {}

    private final SnapshotRead read;
    private final Lane lane;
    private final int hitCount;
    private final Aggregation aggregation;
    private final ReaderRequest.Builder query;
    private final Supplier<Result> continuation;
    private Statistics statistics;
    private boolean omitsMatches;
    private float omissionScore;

    /**
     * Sends the first query without waiting for it.
     *
     * @param knownStatistics from an earlier page, or empty
     * @param aggregation what the keyword lane counts beside ranking
     */
    LaneRanking(
            SnapshotRead read,
            SearchRequest request,
            Lane lane,
            int hitCount,
            @Nullable SearchAfter after,
            Statistics knownStatistics,
            Aggregation aggregation,
            List<FieldProbe> fieldProbes) {
        this.read = read;
        this.lane = lane;
        this.hitCount = hitCount;
        this.aggregation = aggregation;
        statistics = knownStatistics;
        query = ReaderRequest.newBuilder()
                .addAllFieldProbes(fieldProbes)
                .setPartitionCount(read.getCollection().getPartitionCount());
        ByteString vector = lane == Lane.VECTOR ? computeQueryVector(request) : ByteString.EMPTY;
        if (lane == Lane.KEYWORD && request.parsedQuery().canMatchKeywords()) {
            query.setKeyword(createKeywordRequest(request, after));
        } else if (!vector.isEmpty()) {
            query.setVector(createVectorRequest(request, vector, after));
        }
        continuation = query.hasKeyword() || query.hasVector() ? startSearch() : startFieldProbes();
    }

    /** Blocks for the ranking, which has fewer than {@code hitCount} hits only if no more match. */
    Result awaitResult() {
        return continuation.get();
    }

    VectorRequest getVectorRequest() {
        return query.getVector();
    }

    /** A query that cannot match needs a round only for its field probes. */
    private Supplier<Result> startFieldProbes() {
        PendingQuery probes = query.getFieldProbesCount() == 0
                ? null
                : read.startQuery(
                        Lane.KEYWORD,
                        read.getPartitions(),
                        query.setStatistics(StatisticsRequest.getDefaultInstance()));
        return () ->
                createResult(List.of(), probes == null ? ReaderResponse.getDefaultInstance() : probes.awaitResult());
    }

    private Supplier<Result> startSearch() {
        read.getCounters().countSearch(lane);
        KeywordRequest keyword = query.getKeyword();
        if (keyword.getReturnsStatistics() && KeywordProbe.isSupported(keyword) && !read.hasSingleKeywordReader()) {
            PendingQuery probe = read.startQuery(
                    lane,
                    read.chooseProbePartition(),
                    KeywordProbe.createProbe(keyword, query.getPartitionCount()).toBuilder());
            return () -> searchAboveFloor(probe.awaitResult().getHits());
        }
        PendingQuery round = startRound(query);
        return () -> completeSearch(round.awaitResult());
    }

    private Result searchAboveFloor(Hits probe) {
        KeywordRequest estimated =
                KeywordProbe.createCandidateRequest(query.getKeyword(), probe, query.getPartitionCount());
        ReaderResponse candidates =
                startRound(query.clone().setKeyword(estimated)).awaitResult();
        setStatistics(candidates.getStatistics());
        List<LaneHit> hits = CandidateProof.proveTopHits(estimated, candidates);
        return createResult(hits == null ? repeatAtFullDepth() : hits, candidates);
    }

    private Result completeSearch(ReaderResponse firstResponse) {
        ReaderResponse response = firstResponse;
        if (!response.hasHits()) {
            // No reader had the whole collection, so each returned only its part of the statistics.
            setStatistics(response.getStatistics());
            read.getCounters().countSecondRound(lane);
            response = startRound(query).awaitResult();
        } else if (query.getKeyword().getReturnsStatistics()) {
            statistics = response.getHits().getStatistics();
        }
        setOmissions(response.getHits());
        Ranking<LaneHit> ranking = ResultMerger.getRanking(response.getHits());
        return createResult(ranking.hasTopElements(hitCount) ? ranking.elements() : repeatAtFullDepth(), response);
    }

    private List<LaneHit> repeatAtFullDepth() {
        read.getCounters().countSecondRound(lane);
        if (query.hasKeyword()) {
            query.getKeywordBuilder().clearFacetFields().clearFacetIntervals().clearReturnsMatchCount();
        }
        ReaderResponse response =
                startRound(query.clearPartitionCount().clearFieldProbes()).awaitResult();
        setOmissions(response.getHits());
        return ResultMerger.getRanking(response.getHits()).elements();
    }

    private PendingQuery startRound(ReaderRequest.Builder request) {
        return read.startQuery(lane, read.getPartitions(), request);
    }

    private void setOmissions(Hits hits) {
        omitsMatches = hits.getOmitsMatches();
        omissionScore = hits.getOmissionScore();
    }

    private void setStatistics(Statistics exact) {
        statistics = exact;
        query.getKeywordBuilder().setStatistics(exact).clearReturnsStatistics();
    }

    private Result createResult(List<LaneHit> hits, ReaderResponse response) {
        return new Result(
                hits,
                statistics,
                read.processFacets(List.of(response), () -> aggregation.selectCounts(response.getHits())),
                response.getFieldTypesList(),
                hits.size() < hitCount
                        ? omitsMatches
                        : omissionScore > 0
                                && omissionScore >= hits.get(hitCount - 1).score());
    }

    /** Returns the client's vector or the embedding of the query, or no bytes if the vector lane matches nothing. */
    private static ByteString computeQueryVector(SearchRequest request) {
        if (request.omitsVectorLane()
                || (request.mode() == SearchMode.HYBRID
                        && !request.parsedQuery().canMatchKeywords())) {
            return ByteString.EMPTY;
        }
        if (!request.vector().isEmpty()) {
            return ClientVectors.isZero(request.vector()) ? ByteString.EMPTY : request.vector();
        }
        ByteString embedding =
                ByteString.copyFrom(Embedding.embedText(request.parsedQuery().embeddedText()));
        return embedding.equals(ZERO_VECTOR) ? ByteString.EMPTY : embedding;
    }

    private KeywordRequest.Builder createKeywordRequest(SearchRequest request, @Nullable SearchAfter after) {
        KeywordRequest.Builder builder = KeywordRequest.newBuilder()
                .addAllTerms(request.terms())
                .setTextFieldMask(request.textFieldMask())
                .setHitCount(hitCount)
                .setReturnsMatchCount(aggregation.countsMatches())
                .addAllFacetFields(aggregation.facetFields());
        // A query without terms scores 0 everywhere, so it lacks no statistics.
        if (statistics.getDocumentFrequenciesCount() != request.terms().size()) {
            builder.setReturnsStatistics(true);
        } else if (!request.terms().isEmpty()) {
            builder.setStatistics(statistics);
        }
        if (request.parsedQuery().conditions() != null) {
            builder.setConditions(request.parsedQuery().conditions());
        }
        aggregation.facetIntervals().forEach(builder::putFacetIntervals);
        if (request.sort() != null) {
            builder.setSort(request.sort());
        }
        if (request.filter() != null) {
            builder.setFilter(request.filter());
        }
        return after == null ? builder : builder.setAfter(after);
    }

    private VectorRequest.Builder createVectorRequest(
            SearchRequest request, ByteString vector, @Nullable SearchAfter after) {
        VectorRequest.Builder builder = VectorRequest.newBuilder()
                .setHitCount(hitCount)
                .setExact(request.exact())
                .setCollectionPartitionCount(read.getCollection().getPartitionCount());
        if (request.vector().isEmpty()) {
            builder.setVector(vector);
        } else {
            builder.setFloatVector(vector);
        }
        if (request.filter() != null) {
            builder.setFilter(request.filter());
        }
        return after == null ? builder : builder.setAfter(after);
    }
}
