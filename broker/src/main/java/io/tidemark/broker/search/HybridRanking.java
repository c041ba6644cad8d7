package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.Statistics;
import io.tidemark.broker.search.ConditionalVectorRanking.Neighbours;
import io.tidemark.query.merge.LaneHit;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The whole fused list of a hybrid search, which its pages slice. */
final class HybridRanking {
    final LaneRanking.Result keywordRanking;
    final List<String> unknownFields;
    final FusedRanking fusedHits;

    private final SnapshotRead read;
    private final SearchRequest request;
    private final List<LaneHit> vectorHits;
    private final boolean omitsNeighbours;
    /** Null if no text condition restricts the vector lane. */
    private final @Nullable ConditionalVectorRanking conditionalRanking;

    /** Blocks for both lanes. {@code knownStatistics} are those of an earlier page, or empty. */
    HybridRanking(SnapshotRead read, SearchRequest request, Statistics knownStatistics) {
        this.read = read;
        this.request = request;
        int window = request.rankWindow();
        boolean hasConditions = request.parsedQuery().restrictsVectorLane() && !request.omitsVectorLane();
        // The surplus saves further rounds unless the conditions reject over half of the neighbours.
        int neighbourCount = hasConditions ? 2 * window : window;
        FieldCheck fieldCheck = FieldCheck.fromRequest(request);
        LaneRanking vectorRanking = startRanking(request, Lane.VECTOR, neighbourCount, knownStatistics);
        keywordRanking = new LaneRanking(
                        read,
                        request,
                        Lane.KEYWORD,
                        window,
                        null,
                        knownStatistics,
                        request.response().aggregation(),
                        fieldCheck.probes())
                .awaitResult();
        unknownFields = fieldCheck.checkFields(keywordRanking.fieldTypes(), read.getSnapshotTs());
        LaneRanking.Result neighbours = vectorRanking.awaitResult();
        omitsNeighbours = !hasConditions && neighbours.omitsMatches();
        if (hasConditions) {
            ConditionQueries queries =
                    new ConditionQueries(read, request, keywordRanking, vectorRanking.getVectorRequest());
            conditionalRanking = new ConditionalVectorRanking(queries);
            vectorHits = conditionalRanking.findTopHits(
                    new Neighbours(
                            neighbours.hits(), neighbours.hits().size() < neighbourCount, neighbours.omitsMatches()),
                    queries.isKeywordRankingComplete() ? keywordRanking.hits().size() : window);
        } else {
            conditionalRanking = null;
            vectorHits = neighbours.hits();
        }
        fusedHits = new FusedRanking(keywordRanking.hits(), vectorHits, request.weights());
    }

    /** Returns true if a lane of a weight above 0 matches a document that is not in the fused list. It may query the readers. */
    boolean isWindowExhausted() {
        return hasUnrankedMatch(Lane.KEYWORD, request.weights().keyword(), keywordRanking.hits())
                || hasUnrankedMatch(Lane.VECTOR, request.weights().vector(), vectorHits);
    }

    /** A match below one lane's window may be in the fused list through the other lane, so this looks past them all. */
    private boolean hasUnrankedMatch(Lane lane, double weight, List<LaneHit> laneHits) {
        boolean isLaneComplete = laneHits.size() < request.rankWindow() && !(lane == Lane.VECTOR && omitsNeighbours);
        if (weight == 0 || isLaneComplete) {
            return false;
        }
        Set<ByteString> fusedIds = fusedHits.stream().map(RankedHit::id).collect(Collectors.toSet());
        if (lane == Lane.VECTOR && conditionalRanking != null) {
            return conditionalRanking.mayHaveOtherMatch(fusedIds);
        }
        int hitCount = fusedIds.size() + 1;
        LaneRanking.Result result = startRanking(request, lane, hitCount, keywordRanking.statistics())
                .awaitResult();
        if (result.hits().size() < hitCount && result.omitsMatches()) {
            // The keyword lane may have found the omitted documents.
            result = startRanking(request.withExact(), lane, hitCount, keywordRanking.statistics())
                    .awaitResult();
        }
        return result.hits().stream().anyMatch(hit -> !fusedIds.contains(hit.id()));
    }

    private LaneRanking startRanking(SearchRequest search, Lane lane, int hitCount, Statistics statistics) {
        return new LaneRanking(read, search, lane, hitCount, null, statistics, Aggregation.NONE, List.of());
    }
}
