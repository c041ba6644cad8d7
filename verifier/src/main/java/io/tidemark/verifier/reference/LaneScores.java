package io.tidemark.verifier.reference;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The score of every matching document in one lane. Immutable once its scorer has returned it. */
final class LaneScores {
    record ScoredVersion(DocumentVersion version, float score) {}

    private static final Comparator<ScoredVersion> RANKING_ORDER = Comparator.comparingDouble(ScoredVersion::score)
            .reversed()
            .thenComparing(entry -> entry.version().id(), DocumentVersion.ID_ORDER);

    private final VersionTable.Snapshot snapshot;

    /** NaN for a document that does not match. */
    private final float[] scores;

    LaneScores(VersionTable.Snapshot snapshot) {
        this.snapshot = snapshot;
        scores = new float[snapshot.liveRows().length];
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
                worstFirst.add(new ScoredVersion(snapshot.getLiveVersion(index), scores[index]));
                if (worstFirst.size() > count) {
                    worstFirst.remove();
                }
            }
        }
        return worstFirst.stream().sorted(RANKING_ORDER).toList();
    }

    /** Returns the score of {@code row}, or null if it is not live or does not match. */
    @Nullable
    Float findScore(int row) {
        int index = Arrays.binarySearch(snapshot.liveRows(), row);
        return index < 0 || Float.isNaN(scores[index]) ? null : Float.valueOf(scores[index]);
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
