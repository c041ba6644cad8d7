package io.tidemark.index.segment;

/** Selects what a repair's merge keeps of the rows and client versions that its {@link Retention} keeps. */
public record MergeFilter(RowPredicate rows, ClientVersionMapper clientVersions) {
    public static final MergeFilter KEEP_ALL = new MergeFilter((_, _, _) -> true, (_, version) -> version);

    public interface ClientVersionMapper {
        /** Returns the version to store, or {@link RowSource#NO_VERSION} for none. */
        long mapVersion(DocumentKey key, long version);
    }

    public interface RowPredicate {
        /** @param endTs {@link Long#MAX_VALUE} if the row does not end within the range of the merge */
        boolean keepsRow(DocumentKey key, long commitTs, long endTs);
    }
}
