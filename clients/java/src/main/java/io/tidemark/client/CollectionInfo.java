package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A collection's settings, and its size at {@code snapshotTs}.
 *
 * @param publishedTs when the collection took its name by a replacement or a recovery, or 0
 * @param origin as passed to {@link TidemarkClient#createHiddenCollection}
 * @param identityTs tells apart the collections of one name: a reindex keeps it, and a drop or a replacement changes it
 */
public record CollectionInfo(
        int partitions,
        long documentCount,
        long snapshotTs,
        long createdTs,
        Analyzer analyzer,
        @Nullable Integer vectorDimensions,
        VersionUnit versionUnit,
        @Nullable Map<String, Integer> textFields,
        long publishedTs,
        @Nullable String origin,
        int analyzerRevision,
        long identityTs) {
    @JsonCreator
    public CollectionInfo {
        analyzer = Objects.requireNonNullElse(analyzer, Analyzer.STANDARD);
        identityTs = identityTs == 0 ? Math.max(createdTs, publishedTs) : identityTs;
        analyzerRevision = Math.max(1, analyzerRevision);
        versionUnit = Objects.requireNonNullElse(versionUnit, VersionUnit.MILLISECONDS);
        textFields = textFields == null ? null : Collections.unmodifiableMap(new LinkedHashMap<>(textFields));
    }

    public CollectionInfo(int partitions, long documentCount, long snapshotTs) {
        this(
                partitions,
                documentCount,
                snapshotTs,
                0,
                Analyzer.STANDARD,
                null,
                VersionUnit.MILLISECONDS,
                null,
                0,
                null,
                1,
                0);
    }

    public CollectionSettings toSettings() {
        return new CollectionSettings(
                partitions, analyzer, vectorDimensions, versionUnit, textFields, analyzerRevision);
    }
}
