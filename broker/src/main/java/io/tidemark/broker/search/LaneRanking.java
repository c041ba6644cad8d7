package io.tidemark.broker.search;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tidemark.api.proto.FieldProbe;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.StatisticsRequest;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.broker.catalog.ClientVectors;
import io.tidemark.broker.fanout.FanOut;
import io.tidemark.broker.fanout.Round;
import io.tidemark.text.Embedding;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The top hits of one lane over a whole collection. Each reader is first asked only for the hits that its share of the
 * partitions is likely to contribute, and is asked again if it may hold more.
 */
public final class LaneRanking {
    private static final double DEPTH_STANDARD_DEVIATIONS = 4;
    private static final int DEPTH_MARGIN = 2;
    private static final ByteString ZERO_VECTOR = ByteString.copyFrom(new byte[Embedding.DIMENSION_COUNT]);

    private final SnapshotRead read;
    private final FanOut fanOut;
    private final SearchRequest request;
    private final Lane lane;
    private final int hitCount;
    private final @Nullable SearchAfter after;
    private final Aggregation aggregation;
    private final List<FieldProbe> fieldProbes;
    private final Comparator<LaneHit> order;
    private final ByteString vector;
    private Statistics statistics;
    private @Nullable Round round;

    /** Carries the field probes of a query that cannot match, and therefore has no other round. */
    private @Nullable Round probeRound;

    private List<Round.Result> firstResults = List.of();

    /**
     * Sends the first requests without waiting for them.
     *
     * @param knownStatistics from an earlier page, or empty
     * @param aggregation what the keyword lane counts beside ranking
     * @param fieldProbes sent with the first search round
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
        this.statistics = knownStatistics;
        this.read = read;
        this.fanOut = read.getFanOut();
        this.request = request;
        this.lane = lane;
        this.hitCount = hitCount;
        this.after = after;
        this.aggregation = aggregation;
        this.fieldProbes = fieldProbes;
        this.order = LaneHit.getOrder(request.sort());
        this.vector = lane == Lane.VECTOR ? computeQueryVector(request) : ByteString.EMPTY;
        if (lane == Lane.KEYWORD && request.parsedQuery().canMatchKeywords()) {
            round = hasStatistics()
                    ? fanOut.startRound(lane, read.getPartitions(), this::createShallowRequest)
                    : fanOut.startSingleReaderRound(lane, read.getPartitions(), this::createShallowRequest);
        } else if (!vector.isEmpty()) {
            round = fanOut.startRound(lane, read.getPartitions(), this::createShallowRequest);
        } else if (!fieldProbes.isEmpty()) {
            probeRound = fanOut.startRound(
                    Lane.KEYWORD,
                    read.getPartitions(),
                    _ -> ReaderRequest.newBuilder()
                            .setStatistics(StatisticsRequest.getDefaultInstance())
                            .addAllFieldProbes(fieldProbes));
        }
    }

    /** Ids hash uniformly to partitions, so a reader's part of the top hits is binomial. */
    public static int computeDepth(int hitCount, double partitionShare) {
        double mean = hitCount * partitionShare;
        double deviation = Math.sqrt(mean * (1 - partitionShare));
        return Math.min(hitCount, (int) Math.ceil(mean + DEPTH_STANDARD_DEVIATIONS * deviation) + DEPTH_MARGIN);
    }

    /** Blocks for the ranking, which has fewer than {@code hitCount} hits only if no more match. */
    List<LaneHit> awaitHits() {
        Round current = round;
        if (current == null) {
            return List.of();
        }
        if (!current.isAbandoned()) {
            fanOut.awaitAllRounds();
        }
        if (current.isAbandoned()) {
            // No single reader has the whole collection, so none knows its statistics.
            statistics = read.computeStatistics(request.terms());
            current = fanOut.startRound(lane, read.getPartitions(), this::createShallowRequest);
            fanOut.awaitAllRounds();
        }
        List<Round.Result> results = current.getResults();
        firstResults = results;
        if (lane == Lane.VECTOR) {
            fanOut.recordCollectionSize(
                    results.stream()
                            .mapToLong(result -> result.response().getHits().getRowCount())
                            .sum(),
                    read.getCollection().getPartitionCount());
        } else if (!hasStatistics()) {
            statistics = results.getFirst().response().getHits().getStatistics();
        }
        List<LaneHit> merged = mergeResults(results);
        List<Round.Result> certainResults = new ArrayList<>();
        BitSet uncertainPartitions = new BitSet();
        for (Round.Result result : results) {
            if (isCertain(result, merged)) {
                certainResults.add(result);
            } else {
                uncertainPartitions.or(result.partitions());
            }
        }
        if (uncertainPartitions.isEmpty()) {
            return merged;
        }
        Round deepRound =
                fanOut.startRound(lane, uncertainPartitions, partitions -> createRequest(hitCount, Aggregation.NONE));
        fanOut.awaitRound(deepRound);
        certainResults.addAll(deepRound.getResults());
        return mergeResults(certainResults);
    }

    /** Returns what the keyword scores used, after {@link #awaitHits}; empty in the vector lane. */
    Statistics getStatistics() {
        return statistics;
    }

    /** Returns the requested counts, after {@link #awaitHits}. */
    Aggregation.Counts getCounts() {
        return aggregation.mergeCounts(
                Lists.transform(firstResults, result -> result.response().getHits()));
    }

    /** Returns the answer to the field probes, after {@link #awaitHits}. */
    FieldTypes awaitFieldTypes() {
        List<Round.Result> results = firstResults;
        if (probeRound != null) {
            fanOut.awaitRound(probeRound);
            results = probeRound.getResults();
        }
        return results.stream()
                .map(result -> FieldTypes.fromResponse(result.response()))
                .reduce(FieldTypes::mergeTypes)
                .orElse(FieldTypes.EMPTY);
    }

    /** Returns the client's vector or the embedding of the query, or no bytes if that vector is zero. */
    private static ByteString computeQueryVector(SearchRequest request) {
        if (!request.vector().isEmpty()) {
            return ClientVectors.isZero(request.vector()) ? ByteString.EMPTY : request.vector();
        }
        ByteString embedding =
                ByteString.copyFrom(Embedding.embedText(request.parsedQuery().embeddedText()));
        return embedding.equals(ZERO_VECTOR) ? ByteString.EMPTY : embedding;
    }

    /** A query without terms scores 0 everywhere, so it lacks no statistics. */
    private boolean hasStatistics() {
        return statistics.getDocumentFrequenciesCount() == request.terms().size();
    }

    /** Returns true if no hit that the reader withheld can enter {@code merged}. */
    private boolean isCertain(Round.Result result, List<LaneHit> merged) {
        Hits hits = result.response().getHits();
        int depth = getDepth(result.partitions());
        return depth == hitCount
                || hits.getIdsCount() < depth
                || (merged.size() == hitCount
                        && order.compare(LaneHit.fromHits(hits, depth - 1), merged.getLast()) >= 0);
    }

    private List<LaneHit> mergeResults(List<Round.Result> results) {
        List<LaneHit> merged = new ArrayList<>(hitCount);
        for (Round.Result result : results) {
            Hits hits = result.response().getHits();
            for (int i = 0; i < hits.getIdsCount(); i++) {
                merged.add(LaneHit.fromHits(hits, i));
            }
        }
        if (results.size() > 1) {
            merged.sort(order);
        }
        return merged.size() > hitCount ? merged.subList(0, hitCount) : merged;
    }

    private int getDepth(BitSet partitions) {
        return computeDepth(
                hitCount,
                (double) partitions.cardinality() / read.getCollection().getPartitionCount());
    }

    private ReaderRequest.Builder createShallowRequest(BitSet partitions) {
        return createRequest(getDepth(partitions), aggregation).addAllFieldProbes(fieldProbes);
    }

    private ReaderRequest.Builder createRequest(int depth, Aggregation counted) {
        return lane == Lane.KEYWORD
                ? ReaderRequest.newBuilder().setKeyword(createKeywordRequest(depth, counted))
                : ReaderRequest.newBuilder().setVector(createVectorRequest(depth));
    }

    private KeywordRequest.Builder createKeywordRequest(int depth, Aggregation counted) {
        KeywordRequest.Builder builder = KeywordRequest.newBuilder()
                .addAllTerms(request.terms())
                .setHitCount(depth)
                .setReturnsMatchCount(counted.countsMatches());
        counted.facetFields().forEach(builder::addFacetFields);
        if (!hasStatistics()) {
            builder.setReturnsStatistics(true);
        } else if (!request.terms().isEmpty()) {
            builder.setStatistics(statistics);
        }
        if (request.parsedQuery().conditions() != null) {
            builder.setConditions(request.parsedQuery().conditions());
        }
        if (request.sort() != null) {
            builder.setSort(request.sort());
        }
        if (request.filter() != null) {
            builder.setFilter(request.filter());
        }
        return after == null ? builder : builder.setAfter(after);
    }

    private VectorRequest.Builder createVectorRequest(int depth) {
        VectorRequest.Builder builder = VectorRequest.newBuilder()
                .setHitCount(depth)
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
