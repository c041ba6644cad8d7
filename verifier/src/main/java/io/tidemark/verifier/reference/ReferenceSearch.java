package io.tidemark.verifier.reference;

import io.tidemark.client.Boost;
import io.tidemark.client.Facet;
import io.tidemark.client.Hit;
import io.tidemark.client.LaneWeights;
import io.tidemark.client.MatchMode;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.StoredDocument;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The exact answer to one request at one snapshot, without highlights. One thread uses an instance. */
public final class ReferenceSearch {
    static final Comparator<Hit> HIT_ORDER = Comparator.<Hit>comparingDouble(hit -> hit.score() + 0.0)
            .reversed()
            .thenComparing(Hit::id, DocumentVersion.ID_ORDER);

    private static final int DEFAULT_RANK_WINDOW = 100;
    private static final int DEFAULT_FACET_LIMIT = 10;
    private static final int FUSION_CONSTANT = 60;
    private static final double EMBEDDING_WEIGHT = 0.02;

    private final SearchRequest request;
    private final SearchMode mode;
    private final ReferenceQuery query;
    private final Map<String, String> corrections;
    private final List<Boost> boosts;
    private final VersionTable.Snapshot snapshot;
    private final DocumentConditions conditions;
    private final Map<SearchMode, LaneScores> lanes = new EnumMap<>(SearchMode.class);

    ReferenceSearch(
            SearchRequest request,
            ReferenceQuery query,
            Map<String, String> corrections,
            VersionTable.Snapshot snapshot,
            Map<String, Integer> tokenIds,
            @Nullable QueryStatistics externalStatistics) {
        this.request = request;
        boolean isListing = request.match() == MatchMode.FILTER && query.terms().isEmpty() && request.vector() == null;
        mode = isListing ? SearchMode.KEYWORD : request.mode();
        this.query = query;
        this.corrections = corrections;
        boosts = isListing || request.boosts() == null ? List.of() : request.boosts();
        this.snapshot = snapshot;
        conditions = new DocumentConditions(snapshot, tokenIds, query, request.filter());
        if (mode != SearchMode.VECTOR) {
            KeywordScorer scorer = new KeywordScorer(
                    snapshot,
                    tokenIds,
                    query,
                    Objects.requireNonNullElse(request.match(), MatchMode.ANY),
                    conditions,
                    externalStatistics);

            lanes.put(
                    SearchMode.KEYWORD,
                    new LaneScores(snapshot, conditions.streamFilterMatches(), scorer, request.explain()));
        }
        if (mode != SearchMode.KEYWORD) {
            // A hybrid query without terms has no hits: its embedding, which is zero, replaces the client's vector.
            boolean hasNoHits =
                    mode == SearchMode.HYBRID && query.terms().isEmpty() && request.match() != MatchMode.FILTER;
            VectorScorer scorer = new VectorScorer(snapshot, query, hasNoHits ? null : request.vector());
            IntStream candidateIndexes = conditions.streamFilterMatches().filter(this::satisfiesConditions);
            lanes.put(SearchMode.VECTOR, new LaneScores(snapshot, candidateIndexes, scorer, request.explain()));
        }
    }

    /** Returns the first {@code hitCount} hits of the concatenated pages, or all if there are fewer. */
    public List<Hit> listHits(int hitCount) {
        if (request.collapse() != null) {
            return collapseHits(request.collapse(), Math.min(hitCount, ReferenceCollapse.MAX_HIT_COUNT));
        }
        return hasWindow() ? rankWindow().keySet().stream().limit(hitCount).toList() : listLaneHits(mode, hitCount);
    }

    Map<String, String> getCorrections() {
        return corrections;
    }

    boolean isReranked() {
        return !boosts.isEmpty() || request.collapse() != null;
    }

    private boolean hasWindow() {
        return mode == SearchMode.HYBRID || !boosts.isEmpty();
    }

    private List<Hit> collapseHits(String field, int hitCount) {
        ReferenceCollapse collapse = new ReferenceCollapse(field);
        IntPredicate keepsDocument = index -> collapse.keepDocument(
                snapshot.getLiveVersion(index).id(),
                snapshot.getLiveVersion(index).attributes());
        List<Hit> hits = new ArrayList<>();
        if (hasWindow()) {
            rankWindow().forEach((hit, index) -> {
                if (keepsDocument.test(index)) {
                    hits.add(hit);
                }
            });
        }
        int rank = hasWindow() ? getRankWindow() : 0;
        for (SearchMode lane : listWeightedLanes()) {
            if (hits.size() >= hitCount || (lane == SearchMode.VECTOR && (requiresAllWords() || query.hasPhrases()))) {
                break;
            }
            for (int index : rankLane(lane, Integer.MAX_VALUE).keySet()) {
                if (hits.size() < hitCount && keepsDocument.test(index)) {
                    hits.add(createContinuedHit(index, lane, ++rank));
                }
            }
        }
        return hits.subList(0, Math.min(hitCount, hits.size()));
    }

    /** Returns a collapsed hit that follows the window, if there is one. */
    private Hit createContinuedHit(int index, SearchMode lane, int rank) {
        Hit hit = lane == SearchMode.KEYWORD ? createHit(index, rank, null) : createHit(index, null, rank);
        double weight =
                listWeightedLanes().stream().mapToDouble(this::getWeight).min().orElseThrow();
        return mode == SearchMode.HYBRID ? replaceScore(hit, weight / (FUSION_CONSTANT + rank)) : hit;
    }

    private Hit createWindowHit(int index, @Nullable Integer keywordRank, @Nullable Integer vectorRank) {
        Hit hit = createHit(index, keywordRank, vectorRank);
        if (boosts.isEmpty()) {
            return hit;
        }
        double multiplier = ReferenceBoosts.computeMultiplier(
                boosts, snapshot.getLiveVersion(index).attributes());
        return replaceScore(hit, hit.score() >= 0 ? hit.score() * multiplier : hit.score() / multiplier);
    }

    private static Hit replaceScore(Hit hit, double score) {
        return new Hit(
                hit.id(),
                hit.commitTs(),
                (float) score,
                hit.text(),
                hit.attributes(),
                hit.keyword(),
                hit.vector(),
                hit.version(),
                hit.documentVector(),
                hit.highlights(),
                hit.texts());
    }

    /** Maps the hits of the rank window to their indexes, in rank order. */
    private Map<Hit, Integer> rankWindow() {
        Map<Integer, Integer> keywordRanks = rankLane(SearchMode.KEYWORD, getRankWindow());
        Map<Integer, Integer> vectorRanks = rankLane(SearchMode.VECTOR, getRankWindow());
        Map<Hit, Integer> indexesByHit = new TreeMap<>(HIT_ORDER);
        listWeightedLanes().stream()
                .flatMap(lane -> (lane == SearchMode.KEYWORD ? keywordRanks : vectorRanks).keySet().stream())
                .distinct()
                .forEach(index -> indexesByHit.put(
                        createWindowHit(index, keywordRanks.get(index), vectorRanks.get(index)), index));
        return indexesByHit;
    }

    /** Counts the documents that match in any lane of a weight above 0, whatever their rank. */
    public int countMatches() {
        return (int) streamMatches().count();
    }

    /** Returns true if a match is not among {@code hits}, and no hit has its value of the collapsed field. */
    boolean omitsMatch(List<Hit> hits) {
        if (request.collapse() == null) {
            return countMatches() > hits.size();
        }
        ReferenceCollapse collapse = new ReferenceCollapse(request.collapse());
        Set<String> hitIds = hits.stream().map(Hit::id).collect(Collectors.toSet());
        List<DocumentVersion> matches =
                streamMatches().mapToObj(snapshot::getLiveVersion).toList();
        matches.stream()
                .filter(match -> hitIds.contains(match.id()))
                .forEach(hit -> collapse.keepDocument(hit.id(), hit.attributes()));
        return matches.stream().anyMatch(match -> collapse.keepDocument(match.id(), match.attributes()));
    }

    private IntStream streamMatches() {
        List<LaneScores> scores =
                listWeightedLanes().stream().map(this::getLane).toList();
        return conditions
                .streamFilterMatches()
                .filter(index ->
                        scores.getFirst().isMatch(index) || scores.getLast().isMatch(index));
    }

    /** Returns the response's {@code match_count}. */
    @Nullable
    Long computeMatchCount() {
        return request.count()
                ? Long.valueOf(getLane(SearchMode.KEYWORD).streamMatches().count())
                : null;
    }

    Map<String, List<SearchResponse.FacetCount>> computeFacets() {
        int limit = Objects.requireNonNullElse(request.facetLimit(), DEFAULT_FACET_LIMIT);
        Map<String, List<SearchResponse.FacetCount>> facets = new HashMap<>();
        for (Facet facet : Objects.requireNonNullElse(request.facets(), List.<Facet>of())) {
            facets.put(
                    facet.field(),
                    ReferenceFacets.countValues(
                            getLane(SearchMode.KEYWORD).streamMatches().mapToObj(snapshot::getLiveVersion),
                            facet,
                            limit));
        }
        return facets;
    }

    SearchMode getMode() {
        return mode;
    }

    /** Returns the lanes that can add a hit. */
    List<SearchMode> listWeightedLanes() {
        return lanes.keySet().stream()
                .filter(lane -> mode != SearchMode.HYBRID || getWeight(lane) > 0)
                .toList();
    }

    ReferenceQuery getQuery() {
        return query;
    }

    long getDocumentCount() {
        return snapshot.liveRows().length;
    }

    double getAverageLength() {
        return getDocumentCount() == 0 ? 0 : snapshot.computeAverageLength();
    }

    int getRankWindow() {
        return Objects.requireNonNullElse(request.rankWindow(), Math.max(DEFAULT_RANK_WINDOW, request.limit()));
    }

    /** Returns the ranking of one lane. In a hybrid search, each score is that of a hit which only this lane ranked. */
    List<Hit> listLaneHits(SearchMode lane, int hitCount) {
        List<Hit> hits = new ArrayList<>();
        rankLane(lane, hitCount)
                .forEach((index, rank) -> hits.add(
                        lane == SearchMode.KEYWORD ? createHit(index, rank, null) : createHit(index, null, rank)));
        return hits;
    }

    /** Returns the hit that {@code row} has with these ranks, or null if it is not live or violates a condition. */
    @Nullable
    Hit findHit(int row, @Nullable Integer keywordRank, @Nullable Integer vectorRank) {
        int index = Arrays.binarySearch(snapshot.liveRows(), row);
        if (index < 0 || !satisfiesConditions(index)) {
            return null;
        }
        Integer rank = keywordRank != null ? keywordRank : vectorRank;
        return request.collapse() != null && rank != null && rank > getRankWindow()
                ? createContinuedHit(index, keywordRank != null ? SearchMode.KEYWORD : SearchMode.VECTOR, rank)
                : createWindowHit(index, keywordRank, vectorRank);
    }

    ReferenceFieldTypes computeFieldTypes() {
        return new ReferenceFieldTypes(request, boosts, snapshot);
    }

    private boolean requiresAllWords() {
        return request.match() == MatchMode.ALL && !query.terms().isEmpty();
    }

    private boolean satisfiesConditions(int index) {
        return requiresAllWords() ? getLane(SearchMode.KEYWORD).isMatch(index) : conditions.satisfiesPhrases(index);
    }

    private LaneScores getLane(SearchMode lane) {
        return Objects.requireNonNull(lanes.get(lane));
    }

    /** Maps indexes to ranks, in rank order. */
    private Map<Integer, Integer> rankLane(SearchMode lane, int hitCount) {
        Map<Integer, Integer> ranks = new LinkedHashMap<>();
        if (lanes.containsKey(lane)) {
            getLane(lane).rankTop(hitCount, request.sort()).forEach(index -> ranks.put(index, ranks.size() + 1));
        }
        return ranks;
    }

    private Hit createHit(int index, @Nullable Integer keywordRank, @Nullable Integer vectorRank) {
        Hit.LaneEntry keyword =
                keywordRank == null ? null : getLane(SearchMode.KEYWORD).createEntry(index, keywordRank);
        Hit.LaneEntry vector =
                vectorRank == null ? null : getLane(SearchMode.VECTOR).createEntry(index, vectorRank);
        StoredDocument document = ReferenceFields.selectFields(
                snapshot.getLiveVersion(index).toStoredDocument(),
                Objects.requireNonNullElse(request.fields(), ReferenceFields.SEARCH_DEFAULT));
        return new Hit(
                document.id(),
                document.commitTs(),
                computeScore(keyword, vector),
                document.text(),
                document.attributes(),
                keyword,
                vector,
                document.version(),
                document.vector(),
                List.of(),
                Objects.requireNonNullElse(document.texts(), Map.of()));
    }

    private float computeScore(Hit.@Nullable LaneEntry keyword, Hit.@Nullable LaneEntry vector) {
        if (mode != SearchMode.HYBRID) {
            return keyword != null ? keyword.score() : vector != null ? vector.score() : Float.NaN;
        }
        return (float) ((keyword == null ? 0 : getWeight(SearchMode.KEYWORD) / (FUSION_CONSTANT + keyword.rank()))
                + (vector == null ? 0 : getWeight(SearchMode.VECTOR) / (FUSION_CONSTANT + vector.rank())));
    }

    private double getWeight(SearchMode lane) {
        LaneWeights weights = Objects.requireNonNullElse(request.weights(), new LaneWeights(null, null));
        return lane == SearchMode.KEYWORD
                ? Objects.requireNonNullElse(weights.keyword(), 1.0)
                : Objects.requireNonNullElse(weights.vector(), request.vector() == null ? EMBEDDING_WEIGHT : 1.0);
    }
}
