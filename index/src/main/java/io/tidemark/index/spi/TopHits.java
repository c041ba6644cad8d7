package io.tidemark.index.spi;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.SearchAfter;
import java.util.Arrays;
import java.util.Comparator;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * Collects the best hits by score descending, then id ascending. An id is read only to break a tie or to return the
 * hit, so the offered rows must stay open until {@link #toHits()}. Not thread-safe.
 */
public final class TopHits {
    private static final Comparator<ByteString> ID_ORDER = ByteString.unsignedLexicographicalComparator();

    private final @Nullable SearchAfter after;
    /** Once it is full, a binary heap with the worst hit at index 0. */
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
        addHit(score, rows, row);
        return true;
    }

    /** Adds a hit for which {@link #isCompetitive} has just returned true. */
    public void addHit(float score, Rows rows, int row) {
        Hit hit = new Hit(score, rows, row);
        if (size == heap.length) {
            siftDown(0, hit);
        } else {
            heap[size++] = hit;
            if (size < heap.length) {
                return;
            }
            for (int index = size / 2 - 1; index >= 0; index--) {
                siftDown(index, heap[index]);
            }
        }
        minimumScore = heap[0].score;
    }

    public boolean isOnEarlierPage(float score, Rows rows, int row) {
        return after != null
                && (score > after.getScore() || (score == after.getScore() && rows.compareId(row, after.getId()) <= 0));
    }

    public Hits toHits() {
        // The cache misses of these short loops overlap.
        for (int i = 0; i < size; i++) {
            heap[i].commitTs = heap[i].rows.getCommitTs(heap[i].row);
        }
        for (int i = 0; i < size; i++) {
            var _ = heap[i].getIdPrefix();
        }
        Hits.Builder hits = Hits.newBuilder();
        for (Hit hit : sortHits()) {
            hits.addIds(hit.getId()).addScores(hit.score).addCommitTimestamps(hit.commitTs);
        }
        return hits.build();
    }

    /** Sorts the scores as integers, which is several times faster than with a comparator, and then each tie. */
    private Hit[] sortHits() {
        long[] keys = new long[size];
        for (int i = 0; i < size; i++) {
            // Adding 0 turns -0 into 0.
            keys[i] = ((long) ~NumericUtils.floatToSortableInt(heap[i].score + 0f) << Integer.SIZE) | i;
        }
        Arrays.sort(keys);
        Hit[] ranking = new Hit[size];
        int tieStart = 0;
        for (int i = 0; i < size; i++) {
            ranking[i] = heap[(int) keys[i]];
            if (i + 1 == size || (keys[i] ^ keys[i + 1]) >>> Integer.SIZE != 0) {
                if (i > tieStart) {
                    Arrays.sort(ranking, tieStart, i + 1, TopHits::compareIds);
                }
                tieStart = i + 1;
            }
        }
        return ranking;
    }

    private void siftDown(int startIndex, Hit hit) {
        int index = startIndex;
        for (int child = 2 * index + 1; child < size; child = 2 * index + 1) {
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
        return compareIds(left, right);
    }

    private static int compareIds(Hit left, Hit right) {
        int order = Long.compareUnsigned(left.getIdPrefix(), right.getIdPrefix());
        return order != 0 ? order : ID_ORDER.compare(left.getId(), right.getId());
    }

    private static final class Hit {
        final float score;
        final Rows rows;
        final int row;
        long commitTs;
        private @Nullable ByteString id;
        /** 0 until it is computed. */
        private long idPrefix;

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

        /** Returns the id's first 8 bytes as a big-endian number, padded with zeros. */
        long getIdPrefix() {
            if (idPrefix == 0) {
                idPrefix = rows.getIdPrefix(row);
            }
            return idPrefix;
        }
    }
}
