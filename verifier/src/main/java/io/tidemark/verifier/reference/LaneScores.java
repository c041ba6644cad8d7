package io.tidemark.verifier.reference;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;

/** The score of every matching document in one lane. Immutable once its scorer has returned it. */
final class LaneScores {
    record ScoredVersion(DocumentVersion version, float score) {}

    private static final Comparator<ScoredVersion> RANKING_ORDER = Comparator.comparingDouble(ScoredVersion::score)
            .reversed()
            .thenComparing(entry -> entry.version().id, DocumentVersion.ID_ORDER);

    private final List<DocumentVersion> versions;

    /** NaN for a document that does not match. */
    private final float[] scores;

    LaneScores(List<DocumentVersion> versions) {
        this.versions = versions;
        scores = new float[versions.size()];
        Arrays.fill(scores, Float.NaN);
    }

    void setScore(int index, float score) {
        scores[index] = score;
    }

    /** Returns the first {@code count} entries of the ranking. */
    List<ScoredVersion> rankTop(int count) {
        PriorityQueue<ScoredVersion> worstFirst = new PriorityQueue<>(RANKING_ORDER.reversed());
        for (int index = 0; index < scores.length && count > 0; index++) {
            if (!Float.isNaN(scores[index])
                    && (worstFirst.size() < count
                            || scores[index] >= worstFirst.element().score())) {
                worstFirst.add(new ScoredVersion(versions.get(index), scores[index]));
                if (worstFirst.size() > count) {
                    worstFirst.remove();
                }
            }
        }
        return worstFirst.stream().sorted(RANKING_ORDER).toList();
    }

    /** Returns the scores of those of {@code ids} that match. */
    Map<String, Float> findScores(Set<String> ids) {
        Map<String, Float> found = new HashMap<>();
        for (int index = 0; index < scores.length; index++) {
            if (!Float.isNaN(scores[index]) && ids.contains(versions.get(index).id)) {
                found.put(versions.get(index).id, scores[index]);
            }
        }
        return found;
    }

    /** Counts the documents that match in any of {@code lanes}, which must come from one scorer. */
    static int countMatches(List<LaneScores> lanes) {
        int matchCount = 0;
        for (int index = 0; index < lanes.getFirst().scores.length; index++) {
            for (LaneScores lane : lanes) {
                if (!Float.isNaN(lane.scores[index])) {
                    matchCount++;
                    break;
                }
            }
        }
        return matchCount;
    }
}
