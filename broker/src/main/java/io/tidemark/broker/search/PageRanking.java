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

/** The hits of one page, before their documents are fetched. {@code next} is null exactly when no hit follows. */
record PageRanking(List<RankedHit> hits, @Nullable Cursor next, boolean isWindowExhausted) {

    static PageRanking rankPage(SnapshotRead read, SearchRequest request, Cursor position) {
        return request.mode() == SearchMode.HYBRID
                ? rankHybridPage(read, request, position)
                : rankLanePage(read, request, position);
    }

    private static PageRanking rankLanePage(SnapshotRead read, SearchRequest request, Cursor position) {
        Lane lane = request.mode().getRankingLanes().getFirst();
        SearchAfter after = position.offset() == 0 ? null : position.lastHit();
        LaneRanking ranking = new LaneRanking(read, request, lane, request.limit() + 1, after, position.statistics());
        List<LaneHit> laneHits = ranking.awaitHits();
        List<RankedHit> hits = new ArrayList<>();
        for (LaneHit hit : laneHits.subList(0, Math.min(request.limit(), laneHits.size()))) {
            hits.add(RankedHit.fromLane(lane, hit, position.offset() + hits.size() + 1, hit.score()));
        }
        if (laneHits.size() == hits.size()) {
            return new PageRanking(hits, null, false);
        }
        SearchAfter lastHit = SearchAfter.newBuilder()
                .setScore(hits.getLast().score())
                .setId(hits.getLast().id())
                .build();
        return new PageRanking(hits, position.advancePosition(hits.size(), 0, ranking.getStatistics(), lastHit), false);
    }

    private static PageRanking rankHybridPage(SnapshotRead read, SearchRequest request, Cursor position) {
        LaneRanking vectorRanking =
                new LaneRanking(read, request, Lane.VECTOR, request.rankWindow(), null, position.statistics());
        LaneRanking keywordRanking =
                new LaneRanking(read, request, Lane.KEYWORD, request.rankWindow(), null, position.statistics());
        List<LaneHit> keywordHits = keywordRanking.awaitHits();
        List<LaneHit> vectorHits = vectorRanking.awaitHits();
        List<RankedHit> fused = RankFusion.fuseRankings(keywordHits, vectorHits);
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
        if (end < fused.size()) {
            return new PageRanking(
                    hits,
                    position.advancePosition(
                            hits.size(), digest, keywordRanking.getStatistics(), SearchAfter.getDefaultInstance()),
                    false);
        }
        boolean isWindowExhausted = (keywordHits.size() == request.rankWindow()
                        && hasUnrankedMatch(read, request, Lane.KEYWORD, fused))
                || (vectorHits.size() == request.rankWindow() && hasUnrankedMatch(read, request, Lane.VECTOR, fused));
        return new PageRanking(hits, null, isWindowExhausted);
    }

    /** A match below one lane's window may be in the fused list through the other lane, so this looks past them all. */
    private static boolean hasUnrankedMatch(
            SnapshotRead read, SearchRequest request, Lane lane, List<RankedHit> fused) {
        Set<ByteString> fusedIds = fused.stream().map(RankedHit::id).collect(Collectors.toSet());
        return new LaneRanking(read, request, lane, fused.size() + 1, null, Statistics.getDefaultInstance())
                .awaitHits().stream().anyMatch(hit -> !fusedIds.contains(hit.id()));
    }
}
