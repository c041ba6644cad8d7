package io.tidemark.broker.search;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.query.merge.LaneHit;
import io.tidemark.query.merge.Scored;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The hits of a search with {@code boosts} or {@code collapse}, from the first through one past the requested page. A hybrid or boosted
 * search starts with its reordered <i>window</i>. A collapsed search then continues in each lane, in rounds that filter out the values
 * so far, so a round finds a new hit however many documents share a value.
 *
 * <p>The rounds do not depend on the page, so each page computes a longer prefix of one list, also with approximate vector search.
 */
final class RerankedList {
    /** Bounds the work of the last page. */
    private static final int MAX_HIT_COUNT = 10_000;

    private static final int MAX_ROUND_SIZE = 1_024;
    private static final int FIRST_ROUND_PAGE_COUNT = 3;

    private final SnapshotRead read;
    private final SearchRequest request;
    private final Cursor position;
    private final Reservation memory;
    private final int requiredCount;

    private Statistics statistics;
    private Aggregation.Counts counts = Aggregation.Counts.NONE;
    /** Null until the first round, which also counts the matches. */
    private @Nullable List<String> unknownFields;
    /** Tells whether the list lacks a match, once it has ended. It may query the readers. */
    private BooleanSupplier omitsMatches = () -> false;

    private record FetchedHit(RankedHit hit, StoredDocument document) {}

    RerankedList(SnapshotRead read, SearchRequest request, Cursor position, Reservation memory) {
        this.read = read;
        this.request = request;
        this.position = position;
        this.memory = memory;
        requiredCount = Math.min(MAX_HIT_COUNT, Math.toIntExact(position.offset()) + request.limit()) + 1;
        statistics = position.statistics();
    }

    PageRanking rankPage() {
        String collapseField = request.reranking().collapseField();
        List<RankedHit> hits = collapseField == null
                ? Lists.transform(boostHits(rankWindow()), FetchedHit::hit)
                : collapseHits(collapseField);
        int start = Math.toIntExact(position.offset());
        if (start > 0) {
            position.checkRanking(computeDigest(hits.subList(0, Math.min(start, hits.size()))));
        }
        int end = Math.min(hits.size(), requiredCount - 1);
        Cursor next = end < Math.min(hits.size(), MAX_HIT_COUNT)
                ? position.advancePosition(
                        end - start, computeDigest(hits.subList(0, end)), statistics, SearchAfter.getDefaultInstance())
                : null;
        return new PageRanking(
                List.copyOf(hits.subList(start, end)),
                statistics,
                counts,
                Objects.requireNonNull(unknownFields),
                next,
                next == null && (end < hits.size() || omitsMatches.getAsBoolean()),
                /* omitsMatches= */ false);
    }

    private static long computeDigest(List<RankedHit> hits) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        hits.forEach(hit -> hasher.putBytes(hit.id().asReadOnlyByteBuffer()).putLong(hit.commitTs()));
        return hasher.hash().asLong();
    }

    private List<RankedHit> rankWindow() {
        return request.mode() == SearchMode.HYBRID ? rankHybridWindow() : rankLaneWindow();
    }

    private List<FetchedHit> fetchHits(List<RankedHit> hits) {
        return Streams.zip(hits.stream(), fetchAttributes(hits, request.reranking()).stream(), FetchedHit::new)
                .toList();
    }

    private List<FetchedHit> boostHits(List<RankedHit> hits) {
        List<FetchedHit> window = new ArrayList<>(hits.size());
        List<FetchedHit> fetchedHits = fetchHits(hits);
        read.visitAttributes(Lists.transform(fetchedHits, FetchedHit::document), index -> {
            FetchedHit fetched = fetchedHits.get(index);
            RankedHit hit = fetched.hit();
            double multiplier =
                    HitAttributes.computeMultiplier(request.reranking().boosts(), fetched.document());
            float score = (float) (hit.score() < 0 ? hit.score() / multiplier : hit.score() * multiplier);
            window.add(new FetchedHit(
                    new RankedHit(hit.id(), hit.commitTs(), score, hit.keyword(), hit.vector()), fetched.document()));
            return true;
        });
        window.sort((left, right) -> Scored.compareRanks(left.hit(), right.hit()));
        return window;
    }

    private List<RankedHit> rankHybridWindow() {
        HybridRanking ranking = new HybridRanking(read, request, statistics);
        statistics = ranking.keywordRanking.statistics();
        counts = ranking.keywordRanking.counts();
        unknownFields = ranking.unknownFields;
        omitsMatches = ranking::isWindowExhausted;
        return List.copyOf(ranking.fusedHits);
    }

    private List<RankedHit> rankLaneWindow() {
        Lane lane = request.mode().getRankingLanes().getFirst();
        LaneRanking.Result result = rankLane(request, lane, request.rankWindow() + 1, null);
        boolean hasMoreMatches = result.hits().size() > request.rankWindow() || result.omitsMatches();
        omitsMatches = () -> hasMoreMatches;
        return convertHits(lane, result.hits(), request.rankWindow());
    }

    private List<RankedHit> collapseHits(String field) {
        CollapsedHits collapsed = new CollapsedHits(field);
        if (!request.reranking().boosts().isEmpty()) {
            offerHits(boostHits(rankWindow()), collapsed);
        } else if (request.mode() == SearchMode.HYBRID) {
            // The order is final, so the end of the window is fetched only if its start has too few values.
            List<RankedHit> window = rankWindow();
            int split = Math.min(window.size(), FIRST_ROUND_PAGE_COUNT * requiredCount);
            offerHits(fetchHits(window.subList(0, split)), collapsed);
            if (collapsed.getHits().size() < requiredCount) {
                offerHits(fetchHits(window.subList(split, window.size())), collapsed);
            }
        }
        if (collapsed.getHits().size() == requiredCount) {
            return collapsed.getHits();
        }
        int rankOffset = collapsed.getHits().isEmpty()
                ? 0
                : request.rankWindow() - collapsed.getHits().size();
        List<Lane> lanes = listContinuedLanes();
        if (!hasConditionalVectorLane()
                || (lanes.contains(Lane.KEYWORD)
                        && (request.weights().vector() == 0
                                || request.parsedQuery().requiresKeywordMatch()))) {
            omitsMatches = () -> false;
        }
        lanes.forEach(lane -> continueInLane(lane, collapsed, rankOffset));
        return collapsed.getHits();
    }

    private void offerHits(List<FetchedHit> hits, CollapsedHits collapsed) {
        fillList(
                collapsed,
                Lists.transform(hits, FetchedHit::document),
                index -> collapsed.offerHit(
                        hits.get(index).hit(), hits.get(index).document()));
    }

    /** Passes the indexes of {@code documents} to {@code offer} until {@code collapsed} is complete, and reserves its growth. */
    void fillList(CollapsedHits collapsed, List<StoredDocument> documents, IntConsumer offer) {
        long previousBytes = collapsed.estimateHeapBytes();
        read.visitAttributes(documents, index -> {
            offer.accept(index);
            return collapsed.getHits().size() < requiredCount;
        });
        long addedBytes = collapsed.estimateHeapBytes() - previousBytes;
        read.reserveResponseBytes(memory, addedBytes, addedBytes);
    }

    /** Vector readers cannot apply text conditions, so such a lane ends with its window. */
    private boolean hasConditionalVectorLane() {
        return request.mode() == SearchMode.HYBRID
                && request.parsedQuery().restrictsVectorLane()
                && !request.omitsVectorLane();
    }

    private List<Lane> listContinuedLanes() {
        if (request.mode() != SearchMode.HYBRID) {
            return request.mode().getRankingLanes();
        }
        return Stream.of(Lane.KEYWORD, Lane.VECTOR)
                .filter(lane -> lane == Lane.KEYWORD
                        ? request.weights().keyword() > 0
                        : request.weights().vector() > 0 && !hasConditionalVectorLane())
                .toList();
    }

    /** A hit's rank is its position in the list plus {@code rankOffset}, because the filtered documents are not counted. */
    private void continueInLane(Lane lane, CollapsedHits collapsed, int rankOffset) {
        SearchAfter after = null;
        int size = Math.min(MAX_ROUND_SIZE, FIRST_ROUND_PAGE_COUNT * request.limit());
        for (;
                collapsed.getHits().size() < requiredCount;
                size = Math.min(
                        MAX_ROUND_SIZE,
                        Math.max(
                                size,
                                FIRST_ROUND_PAGE_COUNT * collapsed.getHits().size()))) {
            LaneRanking.Result result =
                    rankLane(request.withFilter(collapsed.excludeKeptValues(request.filter())), lane, size + 1, after);
            List<RankedHit> hits = convertHits(lane, result.hits(), size);
            List<StoredDocument> documents = fetchAttributes(
                    hits, new Reranking(List.of(), request.reranking().collapseField()));
            fillList(collapsed, documents, index -> {
                int keptCount = collapsed.getHits().size();
                int rank = rankOffset + keptCount + 1;
                LaneHit hit = result.hits().get(index);
                collapsed.offerHit(
                        RankedHit.fromLane(lane, hit, rank, computeContinuedScore(hit, rank)), documents.get(index));
                // Neither a dropped hit nor the one past the page decides the page's order.
                if (collapsed.getHits().size() > keptCount && keptCount + 1 < requiredCount) {
                    PageRanking.checkSortKeys(result.hits()
                            .subList(index, Math.min(index + 2, result.hits().size())));
                }
            });
            if (result.hits().size() <= size) {
                // Eligibility depends on the filter, so a round's flag does not cover the documents before its start.
                if (lane == Lane.VECTOR && !request.exact() && (after != null || result.omitsMatches())) {
                    omitsMatches = () -> hasOmittedNeighbour(collapsed);
                }
                return;
            }
            after = result.hits().get(size - 1).toSearchAfter();
        }
    }

    /** Returns whether an exact search finds a document that is not in the ended list and shares no value with it. */
    private boolean hasOmittedNeighbour(CollapsedHits collapsed) {
        SearchRequest search = request.withFilter(collapsed.excludeKeptValues(request.filter()))
                .withExact();
        SearchAfter after = null;
        while (true) {
            List<LaneHit> hits =
                    rankLane(search, Lane.VECTOR, MAX_ROUND_SIZE, after).hits();
            if (!hits.stream().allMatch(hit -> collapsed.hasHitWithoutValue(hit.id()))) {
                return true;
            }
            if (hits.size() < MAX_ROUND_SIZE) {
                return false;
            }
            after = hits.getLast().toSearchAfter();
        }
    }

    /** The lowest positive weight keeps a hybrid score below all those of the window. */
    private float computeContinuedScore(LaneHit hit, int rank) {
        if (request.mode() != SearchMode.HYBRID) {
            return hit.score();
        }
        double weight = DoubleStream.of(
                        request.weights().keyword(), request.weights().vector())
                .filter(value -> value > 0)
                .min()
                .orElse(0);
        return (float) (weight / (FusedRanking.RANK_CONSTANT + rank));
    }

    private LaneRanking.Result rankLane(SearchRequest search, Lane lane, int hitCount, @Nullable SearchAfter after) {
        if (unknownFields != null) {
            return new LaneRanking(read, search, lane, hitCount, after, statistics, Aggregation.NONE, List.of())
                    .awaitResult();
        }
        FieldCheck fieldCheck = FieldCheck.fromRequest(request);
        LaneRanking.Result result = new LaneRanking(
                        read,
                        search,
                        lane,
                        hitCount,
                        after,
                        statistics,
                        request.response().aggregation(),
                        fieldCheck.probes())
                .awaitResult();
        statistics = result.statistics();
        counts = result.counts();
        unknownFields = fieldCheck.checkFields(result.fieldTypes(), read.getSnapshotTs());
        return result;
    }

    private static List<RankedHit> convertHits(Lane lane, List<LaneHit> laneHits, int maxCount) {
        List<RankedHit> hits = new ArrayList<>();
        for (LaneHit hit : laneHits.subList(0, Math.min(maxCount, laneHits.size()))) {
            hits.add(RankedHit.fromLane(lane, hit, hits.size() + 1L, hit.score()));
        }
        return hits;
    }

    private List<StoredDocument> fetchAttributes(List<RankedHit> hits, Reranking reranking) {
        List<StoredDocument> documents = HitAttributes.createFetcher(read, reranking)
                .fetchDocuments(Lists.transform(hits, RankedHit::id), memory);
        SearchService.checkDocuments(hits, documents, read.getSnapshotTs());
        return documents;
    }
}
