package io.tidemark.index.vector.search;

import java.util.Arrays;

/** The rows of several levels, which are scored together so that their cache misses overlap, and then accepted level by level. */
final class ScoredLevels {
    static final int NONE = -1;

    private float[] scores;
    private int[] rows;
    private int[] levels;
    private SourceView[] sources;
    private int count;

    ScoredLevels(int expectedCount) {
        scores = new float[expectedCount];
        rows = new int[expectedCount];
        levels = new int[expectedCount];
        sources = new SourceView[expectedCount];
    }

    void addRows(SourceView source, RowBuffer buffer) {
        if (count + buffer.count > rows.length) {
            int capacity = Math.max(count + buffer.count, 2 * rows.length);
            scores = Arrays.copyOf(scores, capacity);
            rows = Arrays.copyOf(rows, capacity);
            levels = Arrays.copyOf(levels, capacity);
            sources = Arrays.copyOf(sources, capacity);
        }
        for (int i = 0; i < buffer.count; i++, count++) {
            scores[count] = buffer.scores[i];
            rows[count] = buffer.rows[i];
            levels[count] = buffer.getLevel(i);
            sources[count] = source;
        }
    }

    /**
     * Groups the added rows by level, in their order. They stay readable until the next {@link #addRows}, which starts anew.
     *
     * @return for each level from {@code minimumLevel} to the highest that has a row, the index of its first row, or {@link #NONE}
     */
    int[] linkLevels(int minimumLevel) {
        int topLevel = minimumLevel;
        for (int i = 0; i < count; i++) {
            topLevel = Math.max(topLevel, levels[i]);
        }
        int[] firstIndexes = new int[topLevel - minimumLevel + 1];
        Arrays.fill(firstIndexes, NONE);
        while (count > 0) {
            int offset = levels[--count] - minimumLevel;
            // The link replaces the level.
            levels[count] = firstIndexes[offset];
            firstIndexes[offset] = count;
        }
        return firstIndexes;
    }

    /** Passes on the rows of the level that starts at {@code firstIndex}. */
    void acceptLevel(int firstIndex, LeadingScores leadingScores, HitCollector hits) {
        for (int i = firstIndex; i != NONE; i = levels[i]) {
            leadingScores.addScore(scores[i]);
            hits.offerHit(scores[i], sources[i], rows[i]);
        }
    }
}
