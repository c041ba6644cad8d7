package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a new collection. Null fields take the server's defaults.
 *
 * @param vectorDimensions the length of client-supplied vectors; null selects the built-in embedding
 * @param versionUnit how {@code import} converts dates to versions; null selects milliseconds
 */
public record CollectionSettings(
        @Nullable Integer partitions,
        @Nullable Analyzer analyzer,
        @Nullable Integer vectorDimensions,
        @Nullable VersionUnit versionUnit) {
    public static final CollectionSettings DEFAULT = new CollectionSettings(null, null, null);

    @JsonCreator
    public CollectionSettings {}

    public CollectionSettings(
            @Nullable Integer partitions, @Nullable Analyzer analyzer, @Nullable Integer vectorDimensions) {
        this(partitions, analyzer, vectorDimensions, null);
    }

    public CollectionSettings withPartitions(@Nullable Integer partitions) {
        return new CollectionSettings(partitions, analyzer, vectorDimensions, versionUnit);
    }

    public CollectionSettings withAnalyzer(@Nullable Analyzer analyzer) {
        return new CollectionSettings(partitions, analyzer, vectorDimensions, versionUnit);
    }

    public CollectionSettings withVectorDimensions(@Nullable Integer vectorDimensions) {
        return new CollectionSettings(partitions, analyzer, vectorDimensions, versionUnit);
    }

    public CollectionSettings withVersionUnit(@Nullable VersionUnit versionUnit) {
        return new CollectionSettings(partitions, analyzer, vectorDimensions, versionUnit);
    }
}
