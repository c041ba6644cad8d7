package io.tidemark.index.segment;

import java.util.function.Predicate;

/** Selects what a repair's merge keeps of the rows and client versions that its {@link Retention} keeps. */
public record MergeFilter(RowPredicate rows, Predicate<DocumentKey> clientVersions) {
    public static final MergeFilter KEEP_ALL = new MergeFilter((_, _, _) -> true, _ -> true);

    public interface RowPredicate {
        /** @param endTs {@link Long#MAX_VALUE} if the row does not end within the range of the merge */
        boolean keepsRow(DocumentKey key, long commitTs, long endTs);
    }
}
