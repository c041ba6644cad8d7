package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.api.proto.Statistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The hits of one page, before their documents are fetched.
 *
 * @param statistics those that the keyword scores used, or empty
 * @param next null exactly when no hit follows
 */
record PageRanking(
        List<RankedHit> hits,
        Statistics statistics,
        Aggregation.Counts counts,
        @Nullable Cursor next,
        boolean isWindowExhausted) {

    static PageRanking rankPage(SnapshotRead read, SearchRequest request, Cursor position) {
        return request.mode() == SearchMode.HYBRID
                ? rankHybridPage(read, request, position)
                : rankLanePage(read, request, position);
    }

    private static PageRanking rankLanePage(SnapshotRead read, SearchRequest request, Cursor position) {
        Lane lane = request.mode().getRankingLanes().getFirst();
        SearchAfter after = position.offset() == 0 ? null : position.lastHit();
        LaneRanking ranking = new LaneRanking(
                read,
                request,
                lane,
                request.limit() + 1,
                after,
                position.statistics(),
                request.response().aggregation());
        List<LaneHit> laneHits = ranking.awaitHits();
        List<RankedHit> hits = new ArrayList<>();
        for (LaneHit hit : laneHits.subList(0, Math.min(request.limit(), laneHits.size()))) {
            hits.add(RankedHit.fromLane(lane, hit, position.offset() + hits.size() + 1, hit.score()));
        }
        Cursor next = laneHits.size() == hits.size()
                ? null
                : position.advancePosition(
                        hits.size(),
                        0,
                        ranking.getStatistics(),
                        laneHits.get(hits.size() - 1).toSearchAfter());
        return new PageRanking(hits, ranking.getStatistics(), ranking.getCounts(), next, false);
    }

    private static PageRanking rankHybridPage(SnapshotRead read, SearchRequest request, Cursor position) {
        int window = request.rankWindow();
        LaneRanking vectorRanking =
                new LaneRanking(read, request, Lane.VECTOR, window, null, position.statistics(), Aggregation.NONE);
        LaneRanking keywordRanking = new LaneRanking(
                read,
                request,
                Lane.KEYWORD,
                window,
                null,
                position.statistics(),
                request.response().aggregation());
        List<LaneHit> keywordHits = keywordRanking.awaitHits();
        List<LaneHit> vectorHits = vectorRanking.awaitHits();
        List<RankedHit> ranked = RankFusion.fuseRankings(keywordHits, vectorHits, request.weights());
        List<RankedHit> fused = PhraseFilter.removeViolations(read, request, ranked, keywordHits.size());
        long digest = RankFusion.computeDigest(fused);
        if (position.offset() > 0 && digest != position.fusedDigest()) {
            throw new TidemarkException(
                    ErrorCode.UNAVAILABLE,
                    "The replicas ranked snapshot " + position.snapshotTs()
                            + " differently than for page one; retry this page, or start a new search");
        }
        int start = Math.toIntExact(position.offset());
        int end = Math.min(fused.size(), start + request.limit());
        List<RankedHit> hits = fused.subList(start, end);
        Statistics statistics = keywordRanking.getStatistics();
        if (end < fused.size()) {
            Cursor next = position.advancePosition(hits.size(), digest, statistics, SearchAfter.getDefaultInstance());
            return new PageRanking(hits, statistics, keywordRanking.getCounts(), next, false);
        }
        boolean isWindowExhausted =
                (keywordHits.size() == window && hasUnrankedMatch(read, request, Lane.KEYWORD, ranked))
                        || (vectorHits.size() == window
                                && !PhraseFilter.isKeywordRankingExhaustive(request, keywordHits.size())
                                && hasUnrankedMatch(read, request, Lane.VECTOR, ranked));
        return new PageRanking(hits, statistics, keywordRanking.getCounts(), null, isWindowExhausted);
    }

    /** A match below one lane's window may be in the fused list through the other lane, so this looks past them all. */
    private static boolean hasUnrankedMatch(
            SnapshotRead read, SearchRequest request, Lane lane, List<RankedHit> fused) {
        Set<ByteString> fusedIds = fused.stream().map(RankedHit::id).collect(Collectors.toSet());
        return new LaneRanking(
                        read, request, lane, fused.size() + 1, null, Statistics.getDefaultInstance(), Aggregation.NONE)
                .awaitHits().stream().anyMatch(hit -> !fusedIds.contains(hit.id()));
    }
}
