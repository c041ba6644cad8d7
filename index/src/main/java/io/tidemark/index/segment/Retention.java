package io.tidemark.index.segment;

import java.util.function.LongPredicate;

/**
 * What a flush or a merge may discard.
 *
 * @param gcHorizonTs a version that ended at or below this committed timestamp is discarded
 * @param isCollectionDropped true for the id of a collection whose rows are discarded
 */
public record Retention(long gcHorizonTs, LongPredicate isCollectionDropped) {
    public static final Retention KEEP_ALL = new Retention(0, _ -> false);
}
