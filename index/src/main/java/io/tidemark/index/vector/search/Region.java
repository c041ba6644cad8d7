package io.tidemark.index.vector.search;

import io.tidemark.index.vector.code.ListScores;

/** The rows with a list score in [minimumListScore, endListScore) and a level in [minimumLevel, endLevel). */
record Region(int minimumListScore, int endListScore, int minimumLevel, int endLevel) {
    boolean hasAllLists() {
        return minimumListScore == ListScores.MIN_SCORE && endListScore == ListScores.END_SCORE;
    }

    boolean containsRow(int listScore, int level) {
        return listScore >= minimumListScore && listScore < endListScore && level >= minimumLevel && level < endLevel;
    }

    boolean containsRegion(Region other) {
        return containsRow(other.minimumListScore, other.minimumLevel)
                && containsRow(other.endListScore - 1, other.endLevel - 1);
    }

    Region withLevels(int newMinimumLevel, int newEndLevel) {
        return new Region(minimumListScore, endListScore, newMinimumLevel, newEndLevel);
    }
}
