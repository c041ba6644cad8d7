package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a new collection. Null fields take the server's defaults.
 *
 * @param vectorDimensions the length of client-supplied vectors; null selects the built-in embedding
 * @param versionUnit how {@code import} converts dates to versions; null selects milliseconds
 * @param textFields the weight of each text field; null gives each document one text
 * @param analyzerRevision null selects the latest
 */
public record CollectionSettings(
        @Nullable Integer partitions,
        @Nullable Analyzer analyzer,
        @Nullable Integer vectorDimensions,
        @Nullable VersionUnit versionUnit,
        @Nullable Map<String, Integer> textFields,
        @Nullable Integer analyzerRevision) {
    public static final CollectionSettings DEFAULT = new CollectionSettings(null, null, null);

    @JsonCreator
    public CollectionSettings {
        textFields = textFields == null ? null : Collections.unmodifiableMap(new LinkedHashMap<>(textFields));
    }

    public CollectionSettings(
            @Nullable Integer partitions, @Nullable Analyzer analyzer, @Nullable Integer vectorDimensions) {
        this(partitions, analyzer, vectorDimensions, null, null, null);
    }

    public CollectionSettings withPartitions(@Nullable Integer partitions) {
        return new CollectionSettings(
                partitions, analyzer, vectorDimensions, versionUnit, textFields, analyzerRevision);
    }

    /** Selects the latest revision of {@code analyzer}. */
    public CollectionSettings withAnalyzer(@Nullable Analyzer analyzer) {
        return withAnalyzer(analyzer, null);
    }

    public CollectionSettings withAnalyzer(@Nullable Analyzer analyzer, @Nullable Integer analyzerRevision) {
        return new CollectionSettings(
                partitions, analyzer, vectorDimensions, versionUnit, textFields, analyzerRevision);
    }

    public CollectionSettings withVectorDimensions(@Nullable Integer vectorDimensions) {
        return new CollectionSettings(
                partitions, analyzer, vectorDimensions, versionUnit, textFields, analyzerRevision);
    }

    public CollectionSettings withVersionUnit(@Nullable VersionUnit versionUnit) {
        return new CollectionSettings(
                partitions, analyzer, vectorDimensions, versionUnit, textFields, analyzerRevision);
    }

    public CollectionSettings withTextFields(@Nullable Map<String, Integer> textFields) {
        return new CollectionSettings(
                partitions, analyzer, vectorDimensions, versionUnit, textFields, analyzerRevision);
    }
}
