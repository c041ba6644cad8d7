package io.tidemark.verifier.reference;

import io.tidemark.client.Hit;
import io.tidemark.client.Sort;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The score of every matching document in one lane. An index is a position in the live rows. */
final class LaneScores {
    private final VersionTable.Snapshot snapshot;
    private final LaneScorer scorer;
    private final boolean isExplained;

    /** NaN for a document that does not match. */
    private final float[] scores;

    LaneScores(VersionTable.Snapshot snapshot, IntStream candidateIndexes, LaneScorer scorer, boolean isExplained) {
        this.snapshot = snapshot;
        this.scorer = scorer;
        this.isExplained = isExplained;
        scores = new float[snapshot.liveRows().length];
        Arrays.fill(scores, Float.NaN);
        candidateIndexes.forEach(index -> scores[index] = scorer.scoreDocument(index));
    }

    boolean isMatch(int index) {
        return !Float.isNaN(scores[index]);
    }

    IntStream streamMatches() {
        return IntStream.range(0, scores.length).filter(this::isMatch);
    }

    /** Returns the indexes of the first {@code count} matches, by {@code sort} or else by score. */
    List<Integer> rankTop(int count, @Nullable Sort sort) {
        Comparator<Integer> order = (sort == null ? compareScores() : compareAttributes(sort))
                .thenComparing(index -> snapshot.getLiveVersion(index).id(), DocumentVersion.ID_ORDER);
        PriorityQueue<Integer> worstFirst = new PriorityQueue<>(order.reversed());
        for (int index = 0; index < scores.length && count > 0; index++) {
            if (isMatch(index)
                    && (worstFirst.size() < count || sort != null || scores[index] >= scores[worstFirst.element()])) {
                worstFirst.add(index);
                if (worstFirst.size() > count) {
                    worstFirst.remove();
                }
            }
        }
        return worstFirst.stream().sorted(order).toList();
    }

    /** Returns the entry that the document has at {@code rank}, or null if it does not match. */
    Hit.@Nullable LaneEntry createEntry(int index, int rank) {
        if (!isMatch(index)) {
            return null;
        }
        return isExplained ? scorer.explainScore(index, rank) : new Hit.LaneEntry(rank, scores[index]);
    }

    private Comparator<Integer> compareScores() {
        // Adding zero makes -0.0 and 0.0 tie.
        return Comparator.<Integer>comparingDouble(index -> scores[index] + 0.0).reversed();
    }

    private Comparator<Integer> compareAttributes(Sort sort) {
        ReferenceSort order = new ReferenceSort(sort);
        return (left, right) -> order.compareDocuments(snapshot.getLiveVersion(left), snapshot.getLiveVersion(right));
    }
}
