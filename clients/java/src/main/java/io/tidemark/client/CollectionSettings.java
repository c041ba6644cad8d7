package io.tidemark.client;

import org.jspecify.annotations.Nullable;

/**
 * The settings of a new collection. Null fields take the server's defaults.
 *
 * @param vectorDimensions the length of client-supplied vectors; null selects the built-in embedding
 */
public record CollectionSettings(
        @Nullable Integer partitions,
        @Nullable Analyzer analyzer,
        @Nullable Integer vectorDimensions) {
    public static final CollectionSettings DEFAULT = new CollectionSettings(null, null, null);

    public CollectionSettings withPartitions(@Nullable Integer partitions) {
        return new CollectionSettings(partitions, analyzer, vectorDimensions);
    }

    public CollectionSettings withAnalyzer(@Nullable Analyzer analyzer) {
        return new CollectionSettings(partitions, analyzer, vectorDimensions);
    }

    public CollectionSettings withVectorDimensions(@Nullable Integer vectorDimensions) {
        return new CollectionSettings(partitions, analyzer, vectorDimensions);
    }
}
