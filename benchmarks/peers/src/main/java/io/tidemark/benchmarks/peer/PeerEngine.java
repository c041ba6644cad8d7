package io.tidemark.benchmarks.peer;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tidemark.benchmarks.peer.PeerDatabase.Change;
import io.tidemark.benchmarks.peer.PeerDatabase.Lanes;
import io.tidemark.benchmarks.peer.PeerDatabase.Match;
import io.tidemark.benchmarks.replay.QueryLabels;
import io.tidemark.benchmarks.replay.SearchEngine;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.ApiError;
import io.tidemark.client.Filter;
import io.tidemark.client.Hit;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The application that a peer needs around it. It keeps each query's lanes, so a later page costs the peer only a text
 * fetch, and a recall probe, which repeats a query at its snapshot, costs it nothing. First pages never use them.
 */
final class PeerEngine implements SearchEngine {
    private static final int RANK_WINDOW = 100;
    private static final int RANK_CONSTANT = 60;
    private static final int RETAINED_QUERY_COUNT = 10_000;

    /** An overloaded peer then recovers within seconds of a failed trial. */
    private static final int MAX_IN_FLIGHT_COUNT = 48;

    private static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(1);

    private record QueryKey(
            String collection, String text, @Nullable Filter filter, long snapshotTs) {}

    private final PeerDatabase database;
    private final DocumentNumbers numbers;
    private final WriteBatcher batcher;
    private final boolean hasManyCollections;
    private final Semaphore permits = new Semaphore(MAX_IN_FLIGHT_COUNT, true);
    private final Cache<QueryKey, Lanes> retainedLanes =
            CacheBuilder.newBuilder().maximumSize(RETAINED_QUERY_COUNT).build();
    private volatile EffortTable efforts = EffortTable.DEFAULT;

    PeerEngine(PeerDatabase database, DocumentNumbers numbers, Duration batchDelay, boolean hasManyCollections) {
        this.database = database;
        this.numbers = numbers;
        this.batcher = new WriteBatcher(database::writeChanges, batchDelay);
        this.hasManyCollections = hasManyCollections;
    }

    static TidemarkClientException createRefusal(String code, String message, @Nullable Throwable cause) {
        return new TidemarkClientException(503, new ApiError(code, message, true, null), cause);
    }

    void setEfforts(EffortTable efforts) {
        this.efforts = efforts;
    }

    @Override
    public void createCollection(Workload.CollectionLine collection) {
        // All collections share one index, as the peers' guides advise for many small tenants.
    }

    @Override
    public long write(String collection, WriteRequest request) {
        List<Change> changes = new ArrayList<>();
        request.upserts()
                .forEach(document ->
                        changes.add(new Change(numbers.assignNumber(collection, document.id()), collection, document)));
        request.deletes()
                .forEach(id -> changes.add(new Change(numbers.assignNumber(collection, id), collection, null)));
        return batcher.writeChanges(changes);
    }

    @Override
    public SearchResponse search(String collection, SearchRequest request) {
        if (request.snapshotTs() != null) {
            Lanes lanes = getRetainedLanes(collection, request, request.snapshotTs());
            return createPage(request, lanes, 0, false);
        }
        acquirePermit();
        try {
            if (request.cursor() != null) {
                String[] parts = request.cursor().split(":", 2);
                Lanes lanes = getRetainedLanes(collection, request, Long.parseLong(parts[0]));
                return createPage(request, lanes, Integer.parseInt(parts[1]), true);
            }
            Lanes lanes = searchLanes(collection, request, efforts.getEffort(QueryLabels.of(collection, request, 0)));
            retainedLanes.put(new QueryKey(collection, request.query(), request.filter(), lanes.visibleTs()), lanes);
            return createPage(request, lanes, 0, true);
        } finally {
            permits.release();
        }
    }

    /** Returns the top of the vector lane, without texts. */
    List<Hit> searchVectorLane(String collection, SearchRequest request, int effort) {
        SearchRequest vectorRequest =
                request.withMode(SearchMode.VECTOR).withWeights(null).withLimit(RANK_WINDOW);
        return createPage(vectorRequest, searchLanes(collection, vectorRequest, effort), 0, false)
                .hits();
    }

    private void acquirePermit() {
        try {
            if (!permits.tryAcquire(ADMISSION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
                throw createRefusal("overloaded", MAX_IN_FLIGHT_COUNT + " queries are in flight", null);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw createRefusal("interrupted", "the query was not sent", e);
        }
    }

    private Lanes getRetainedLanes(String collection, SearchRequest request, long snapshotTs) {
        Lanes lanes =
                retainedLanes.getIfPresent(new QueryKey(collection, request.query(), request.filter(), snapshotTs));
        if (lanes == null) {
            throw createRefusal("snapshot_expired", "no ranking is retained at " + snapshotTs, null);
        }
        return lanes;
    }

    private Lanes searchLanes(String collection, SearchRequest request, int effort) {
        Filter filter = request.filter();
        if (hasManyCollections) {
            Filter tenant = new Filter.Equal(PeerFields.COLLECTION_FIELD, collection);
            filter = filter == null ? tenant : new Filter.And(List.of(tenant, filter));
        }
        return database.searchLanes(new PeerDatabase.Query(
                request.query(),
                request.mode(),
                filter,
                Math.max(RANK_WINDOW, request.limit()),
                effort,
                Objects.requireNonNullElse(request.minTs(), 0L)));
    }

    private SearchResponse createPage(SearchRequest request, Lanes lanes, int offset, boolean fetchesTexts) {
        List<Match> ranking = switch (request.mode()) {
            case KEYWORD -> lanes.keyword();
            case VECTOR -> lanes.vector();
            case HYBRID -> fuseLanes(lanes);
        };
        int end = Math.min(ranking.size(), offset + request.limit());
        List<Match> page = ranking.subList(Math.min(offset, end), end);
        Map<Integer, String> texts = fetchesTexts && !page.isEmpty()
                ? database.fetchTexts(
                        lanes.copyIndex(), page.stream().map(Match::number).toList())
                : Map.of();
        List<Hit> hits = page.stream()
                .map(match -> new Hit(
                        numbers.getId(match.number()),
                        0,
                        match.score(),
                        texts.getOrDefault(match.number(), ""),
                        Map.of(),
                        null,
                        null))
                .toList();
        String nextCursor = end < ranking.size() ? lanes.visibleTs() + ":" + end : null;
        return new SearchResponse(lanes.visibleTs(), 0, nextCursor, hits, false);
    }

    private static List<Match> fuseLanes(Lanes lanes) {
        Map<Integer, Float> scores = new HashMap<>();
        for (List<Match> lane : List.of(lanes.keyword(), lanes.vector())) {
            for (int index = 0; index < lane.size(); index++) {
                scores.merge(lane.get(index).number(), 1f / (RANK_CONSTANT + index + 1), Float::sum);
            }
        }
        return scores.entrySet().stream()
                .map(entry -> new Match(entry.getKey(), entry.getValue()))
                .sorted(Comparator.comparingDouble(Match::score).reversed().thenComparingInt(Match::number))
                .toList();
    }
}
