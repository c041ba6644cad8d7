package io.tidemark.broker.search;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.SortKey;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.api.proto.Statistics;
import io.tidemark.query.merge.LaneHit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The hits of one page, before their documents are fetched.
 *
 * @param statistics those that the keyword scores used, or empty
 * @param next null exactly when no hit follows
 * @param omitsMatches whether the pages of a plain vector search are known to skip a match
 */
record PageRanking(
        List<RankedHit> hits,
        Statistics statistics,
        Aggregation.Counts counts,
        List<String> unknownFields,
        @Nullable Cursor next,
        boolean isWindowExhausted,
        boolean omitsMatches) {

    static PageRanking rankPage(SnapshotRead read, SearchRequest request, Cursor position) {
        return request.mode() == SearchMode.HYBRID
                ? rankHybridPage(read, request, position)
                : rankLanePage(read, request, position);
    }

    private static PageRanking rankLanePage(SnapshotRead read, SearchRequest request, Cursor position) {
        Lane lane = request.mode().getRankingLanes().getFirst();
        SearchAfter after = position.offset() == 0 ? null : position.lastHit();
        FieldCheck fieldCheck = FieldCheck.fromRequest(request);
        LaneRanking.Result ranking = new LaneRanking(
                        read,
                        request,
                        lane,
                        request.limit() + 1,
                        after,
                        position.statistics(),
                        request.response().aggregation(),
                        fieldCheck.probes())
                .awaitResult();
        List<LaneHit> laneHits = ranking.hits();
        List<String> unknownFields = fieldCheck.checkFields(ranking.fieldTypes(), read.getSnapshotTs());
        checkSortKeys(laneHits);
        List<RankedHit> hits = new ArrayList<>();
        for (LaneHit hit : laneHits.subList(0, Math.min(request.limit(), laneHits.size()))) {
            hits.add(RankedHit.fromLane(lane, hit, position.offset() + hits.size() + 1, hit.score()));
        }
        Cursor next = laneHits.size() == hits.size()
                ? null
                : position.advancePosition(
                        hits.size(),
                        0,
                        ranking.statistics(),
                        laneHits.get(hits.size() - 1).toSearchAfter());
        return new PageRanking(
                hits,
                ranking.statistics(),
                ranking.counts(),
                unknownFields,
                next,
                next == null && ranking.omitsMatches(),
                ranking.omitsMatches());
    }

    private static PageRanking rankHybridPage(SnapshotRead read, SearchRequest request, Cursor position) {
        HybridRanking ranking = new HybridRanking(read, request, position.statistics());
        FusedRanking fused = ranking.fusedHits;
        Statistics statistics = ranking.keywordRanking.statistics();
        long digest = fused.computeDigest();
        if (position.offset() > 0) {
            position.checkRanking(digest);
        }
        int start = Math.toIntExact(position.offset());
        int end = Math.min(fused.size(), start + request.limit());
        // A view would keep the whole window on the heap until the response is sent.
        List<RankedHit> hits = List.copyOf(fused.subList(start, end));
        Cursor next = end < fused.size()
                ? position.advancePosition(hits.size(), digest, statistics, SearchAfter.getDefaultInstance())
                : null;
        return new PageRanking(
                hits,
                statistics,
                ranking.keywordRanking.counts(),
                ranking.unknownFields,
                next,
                next == null && ranking.isWindowExhausted(),
                /* omitsMatches= */ false);
    }

    /** Equal keys are adjacent, and {@code hits} extends past the page, so this finds each hit whose position is unknown. */
    static void checkSortKeys(List<LaneHit> hits) {
        for (int index = 1; index < hits.size(); index++) {
            LaneHit previous = hits.get(index - 1);
            LaneHit hit = hits.get(index);
            if (hit.sortKey().isTruncated() && hit.sortKey().equals(previous.sortKey())) {
                throw new TidemarkException(
                        ErrorCode.INVALID_REQUEST,
                        "'sort' cannot order documents '" + previous.id().toStringUtf8() + "' and '"
                                + hit.id().toStringUtf8() + "', whose values share more than the limit of "
                                + SortKey.MAX_COMMON_PREFIX_BYTES + " leading bytes; sort by a shorter attribute");
            }
        }
    }
}
