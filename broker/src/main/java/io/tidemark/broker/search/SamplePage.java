package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.SortKey;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.query.merge.LaneHit;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Fuses synthetic rankings into a page with a signed cursor, to warm up that code without a reader. */
public final class SamplePage {
    private SamplePage() {}

    public static SearchPage createPage(SearchRequest request, StoredDocument document) {
        List<LaneHit> laneHits = IntStream.range(0, request.rankWindow())
                .mapToObj(index -> new LaneHit(
                        ByteString.copyFromUtf8(Integer.toString(index)), 1f / (index + 1), 1, SortKey.MISSING))
                .toList();
        FusedRanking fused = new FusedRanking(laneHits, laneHits.reversed(), request.weights());
        long queryDigest = CursorCodec.computeQueryDigest("sample", request);
        Cursor cursor = new Cursor(
                1,
                1,
                1,
                1,
                1,
                queryDigest,
                1,
                fused.computeDigest(),
                Statistics.getDefaultInstance(),
                SearchAfter.getDefaultInstance());
        List<RankedHit> hits = fused.subList(0, request.limit());
        return new SearchPage(
                1,
                1,
                hits,
                hits.stream().map(hit -> document).toList(),
                request.response().fields(),
                List.of(),
                Aggregation.Counts.NONE,
                List.of(),
                Map.of(),
                null,
                new CursorCodec(request.query()).encodeCursor(cursor),
                false,
                /* omitsMatches= */ false);
    }
}
