package io.tidemark.index.spi;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.SearchAfter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Collects the best hits by score descending, then id ascending. An id is read only to break a tie or to return the
 * hit, so the offered rows must stay open until {@link #toHits()}. Not thread-safe.
 */
public final class TopHits {
    private final @Nullable SearchAfter after;
    /** A binary heap with the worst hit at index 0. */
    private final Hit[] heap;

    private int size;
    private float minimumScore = Float.NEGATIVE_INFINITY;

    public TopHits(int hitCount, @Nullable SearchAfter after) {
        if (hitCount < 1) {
            throw new IllegalArgumentException("hitCount must be positive, but is " + hitCount);
        }
        this.heap = new Hit[hitCount];
        this.after = after;
    }

    /** Returns negative infinity until the collector is full. A hit with exactly this score can still win on id. */
    public float getMinimumScore() {
        return minimumScore;
    }

    /** Returns true if {@link #offerHit} would keep the hit. */
    public boolean isCompetitive(float score, Rows rows, int row) {
        return score >= minimumScore
                && !isOnEarlierPage(score, rows, row)
                && (score > minimumScore || size < heap.length || rows.compareId(row, heap[0].getId()) < 0);
    }

    /** Returns true if the hit was kept. The caller has checked visibility and the filter. */
    public boolean offerHit(float score, Rows rows, int row) {
        if (!isCompetitive(score, rows, row)) {
            return false;
        }
        if (size < heap.length) {
            siftUp(new Hit(score, rows, row));
        } else {
            siftDown(new Hit(score, rows, row));
        }
        if (size == heap.length) {
            minimumScore = heap[0].score;
        }
        return true;
    }

    public Hits toHits() {
        Hit[] ranking = Arrays.copyOf(heap, size);
        Arrays.sort(ranking, TopHits::compareRanks);
        // A row's id shares a cache line with its timestamp, and the misses of this short loop overlap.
        long[] commitTimestamps = new long[size];
        for (int i = 0; i < size; i++) {
            commitTimestamps[i] = ranking[i].rows.getCommitTs(ranking[i].row);
        }
        Hits.Builder hits = Hits.newBuilder();
        for (int i = 0; i < size; i++) {
            hits.addIds(ranking[i].getId()).addScores(ranking[i].score).addCommitTimestamps(commitTimestamps[i]);
        }
        return hits.build();
    }

    private boolean isOnEarlierPage(float score, Rows rows, int row) {
        return after != null
                && (score > after.getScore() || (score == after.getScore() && rows.compareId(row, after.getId()) <= 0));
    }

    private void siftUp(Hit hit) {
        int index = size++;
        while (index > 0 && compareRanks(hit, heap[(index - 1) / 2]) > 0) {
            heap[index] = heap[(index - 1) / 2];
            index = (index - 1) / 2;
        }
        heap[index] = hit;
    }

    private void siftDown(Hit hit) {
        int index = 0;
        for (int child = 1; child < size; child = 2 * index + 1) {
            if (child + 1 < size && compareRanks(heap[child + 1], heap[child]) > 0) {
                child++;
            }
            if (compareRanks(heap[child], hit) <= 0) {
                break;
            }
            heap[index] = heap[child];
            index = child;
        }
        heap[index] = hit;
    }

    /** Returns a negative number if {@code left} ranks first. Unlike {@link Float#compare}, -0 equals 0. */
    private static int compareRanks(Hit left, Hit right) {
        if (left.score != right.score) {
            return left.score > right.score ? -1 : 1;
        }
        return left.rows.compareId(left.row, right.getId());
    }

    private static final class Hit {
        final float score;
        final Rows rows;
        final int row;
        private @Nullable ByteString id;

        Hit(float score, Rows rows, int row) {
            this.score = score;
            this.rows = rows;
            this.row = row;
        }

        ByteString getId() {
            if (id == null) {
                id = rows.getId(row);
            }
            return id;
        }
    }
}
