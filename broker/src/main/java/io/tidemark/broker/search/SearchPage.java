package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.StoredDocument;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A search response.
 *
 * @param documents parallel to {@code hits}
 * @param annotations parallel to {@code hits}, or empty without highlight and explain
 * @param unknownFields the attributes that the search names and no live document has
 * @param corrections the term that replaced each misspelled word
 */
public record SearchPage(
        long snapshotTs,
        long manifestVersion,
        List<RankedHit> hits,
        List<StoredDocument> documents,
        FieldSelection fields,
        List<HitAnnotation> annotations,
        Aggregation.Counts counts,
        List<String> unknownFields,
        Map<ByteString, ByteString> corrections,
        @Nullable Explanation explanation,
        @Nullable String nextCursor,
        boolean isWindowExhausted,
        boolean omitsMatches) {

    /** {@code stageNanos} iterates in the order of execution. */
    public record Explanation(Statistics statistics, Map<String, Long> stageNanos) {}
}
