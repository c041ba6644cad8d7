package io.tidemark.query.merge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * The leading elements of an ordered set, without a gap.
 *
 * @param isTruncated whether the set may have further elements
 */
public record Ranking<T>(List<T> elements, boolean isTruncated) {
    /** Returns at most {@code limit} leading elements of the union of disjoint sets. It is associative and commutative. */
    public static <T> Ranking<T> mergeRankings(List<Ranking<T>> parts, int limit, Comparator<? super T> order) {
        PriorityQueue<Position<T>> heads =
                new PriorityQueue<>(parts.size() + 1, (left, right) -> order.compare(left.element, right.element));
        for (Ranking<T> part : parts) {
            if (!part.elements.isEmpty()) {
                heads.add(new Position<>(part, 0, part.elements.getFirst()));
            } else if (part.isTruncated) {
                return part;
            }
        }
        List<T> merged = new ArrayList<>();
        while (merged.size() < limit && !heads.isEmpty()) {
            Position<T> head = heads.remove();
            merged.add(head.element);
            int nextIndex = head.index + 1;
            if (nextIndex < head.part.elements.size()) {
                heads.add(new Position<>(head.part, nextIndex, head.part.elements.get(nextIndex)));
            } else if (head.part.isTruncated) {
                // The next element may be one that this part withheld.
                return new Ranking<>(merged, true);
            }
        }
        return new Ranking<>(merged, !heads.isEmpty());
    }

    /** Returns true if this has the first {@code count} elements, or all of a smaller set. */
    public boolean hasTopElements(int count) {
        return !isTruncated || elements.size() >= count;
    }

    private record Position<T>(Ranking<T> part, int index, T element) {}
}
