package io.tidemark.query.merge;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The leading elements of an ordered set, without a gap.
 *
 * @param isTruncated whether the set may have further elements
 */
public record Ranking<T>(List<T> elements, boolean isTruncated) {
    /** Returns at most {@code limit} leading elements of the union of disjoint sets. It is associative and commutative. */
    public static <T> Ranking<T> mergeRankings(List<Ranking<T>> parts, int limit, Comparator<? super T> order) {
        List<Cursor<T>> heap = new ArrayList<>(parts.size());
        for (int index = 0; index < parts.size(); index++) {
            Ranking<T> part = parts.get(index);
            if (!part.elements.isEmpty()) {
                heap.add(new Cursor<>(part));
            } else if (part.isTruncated) {
                return part;
            }
        }
        for (int index = heap.size() / 2 - 1; index >= 0; index--) {
            siftDown(heap, index, order);
        }
        List<T> merged = new ArrayList<>();
        while (merged.size() < limit && !heap.isEmpty()) {
            Cursor<T> head = heap.getFirst();
            merged.add(head.element);
            if (++head.index < head.part.elements.size()) {
                head.element = head.part.elements.get(head.index);
            } else if (head.part.isTruncated) {
                // The next element may be one that this part withheld.
                return new Ranking<>(merged, true);
            } else {
                heap.set(0, heap.getLast());
                heap.removeLast();
            }
            siftDown(heap, 0, order);
        }
        return new Ranking<>(merged, !heap.isEmpty());
    }

    /** {@link java.util.PriorityQueue} cannot replace its head, and so needs a removal and an insertion. */
    private static <T> void siftDown(List<Cursor<T>> heap, int start, Comparator<? super T> order) {
        for (int parent = start, child = 2 * parent + 1; child < heap.size(); parent = child, child = 2 * parent + 1) {
            if (child + 1 < heap.size() && order.compare(heap.get(child + 1).element, heap.get(child).element) < 0) {
                child++;
            }
            if (order.compare(heap.get(parent).element, heap.get(child).element) <= 0) {
                return;
            }
            Collections.swap(heap, parent, child);
        }
    }

    /** Returns true if this has the first {@code count} elements, or all of a smaller set. */
    public boolean hasTopElements(int count) {
        return !isTruncated || elements.size() >= count;
    }

    private static final class Cursor<T> {
        final Ranking<T> part;
        int index;
        T element;

        Cursor(Ranking<T> part) {
            this.part = part;
            element = part.elements.get(0);
        }
    }
}
