package io.tidemark.verifier.reference;

import io.tidemark.client.Hit;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The exact answer to one request at one snapshot. */
public final class ReferenceSearch {
    static final Comparator<Hit> HIT_ORDER =
            Comparator.comparingDouble(Hit::score).reversed().thenComparing(Hit::id, DocumentVersion.ID_ORDER);

    private static final int DEFAULT_RANK_WINDOW = 100;
    private static final int FUSION_CONSTANT = 60;

    private final SearchRequest request;
    private final Map<SearchMode, LaneScores> lanes = new EnumMap<>(SearchMode.class);

    ReferenceSearch(SearchRequest request, LaneScorer scorer) {
        this.request = request;
        if (request.mode() != SearchMode.VECTOR) {
            lanes.put(SearchMode.KEYWORD, scorer.scoreKeywordLane());
        }
        if (request.mode() != SearchMode.KEYWORD) {
            lanes.put(SearchMode.VECTOR, scorer.scoreVectorLane());
        }
    }

    /** Returns the first {@code hitCount} hits of the concatenated pages, or all if there are fewer. */
    public List<Hit> listHits(int hitCount) {
        if (request.mode() != SearchMode.HYBRID) {
            return listLaneHits(request.mode(), hitCount);
        }
        Map<String, Hit> fused = new HashMap<>();
        for (Hit hit : listLaneHits(SearchMode.KEYWORD, getRankWindow())) {
            fused.put(hit.id(), fuseEntries(hit, hit.keyword(), null));
        }
        for (Hit hit : listLaneHits(SearchMode.VECTOR, getRankWindow())) {
            Hit keywordHit = fused.get(hit.id());
            fused.put(hit.id(), fuseEntries(hit, keywordHit == null ? null : keywordHit.keyword(), hit.vector()));
        }
        return fused.values().stream().sorted(HIT_ORDER).limit(hitCount).toList();
    }

    /** Counts the documents that match in any lane of the request, whatever their rank. */
    public int countMatches() {
        return LaneScores.countMatches(List.copyOf(lanes.values()));
    }

    int getRankWindow() {
        return Objects.requireNonNullElse(request.rankWindow(), Math.max(DEFAULT_RANK_WINDOW, request.limit()));
    }

    LaneScores getLane(SearchMode lane) {
        return Objects.requireNonNull(lanes.get(lane));
    }

    List<Hit> listLaneHits(SearchMode lane, int hitCount) {
        List<Hit> hits = new ArrayList<>();
        for (LaneScores.ScoredVersion scored : getLane(lane).rankTop(hitCount)) {
            DocumentVersion version = scored.version();
            Hit.LaneEntry entry = new Hit.LaneEntry(hits.size() + 1, scored.score());
            hits.add(new Hit(
                    version.id(),
                    version.commitTs(),
                    scored.score(),
                    version.text(),
                    version.attributes(),
                    lane == SearchMode.KEYWORD ? entry : null,
                    lane == SearchMode.VECTOR ? entry : null));
        }
        return hits;
    }

    /** Returns the document of {@code hit} with these lane entries and their reciprocal rank fusion score. */
    static Hit fuseEntries(Hit hit, Hit.@Nullable LaneEntry keyword, Hit.@Nullable LaneEntry vector) {
        double score = (keyword == null ? 0 : 1.0 / (FUSION_CONSTANT + keyword.rank()))
                + (vector == null ? 0 : 1.0 / (FUSION_CONSTANT + vector.rank()));
        return new Hit(hit.id(), hit.commitTs(), (float) score, hit.text(), hit.attributes(), keyword, vector);
    }
}
