package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One search result. A lane that did not rank the hit is null. Text and attributes that {@code fields} omits are empty.
 *
 * @param documentVector the document's own vector, if {@code fields} names it
 * @param highlights empty unless requested
 * @param texts the searched fields in a collection with {@code text_fields}, where {@code text} is empty
 */
public record Hit(
        String id,
        long commitTs,
        float score,
        String text,
        Map<String, Object> attributes,
        @Nullable LaneEntry keyword,
        @Nullable LaneEntry vector,
        @Nullable Long version,
        @Nullable DenseVector documentVector,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Highlight> highlights,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> texts) {
    @JsonCreator
    public Hit {
        text = Objects.requireNonNullElse(text, "");
        attributes = Attributes.normalizeAttributes(attributes);
        highlights = Objects.requireNonNullElse(highlights, List.of());
        texts = texts == null ? Map.of() : Collections.unmodifiableMap(new LinkedHashMap<>(texts));
    }

    public Hit(
            String id,
            long commitTs,
            float score,
            String text,
            Map<String, Object> attributes,
            @Nullable LaneEntry keyword,
            @Nullable LaneEntry vector) {
        this(id, commitTs, score, text, attributes, keyword, vector, null, null, List.of(), Map.of());
    }

    /**
     * The rank (from 1) and the score of a hit in one lane. With {@code explain}, the keyword lane sets {@code length},
     * {@code terms} and {@code prefixScore}, and the vector lane sets the dot product and the norms.
     */
    public record LaneEntry(
            int rank,
            float score,
            @Nullable Integer length,
            @Nullable List<TermScore> terms,
            @Nullable Double prefixScore,
            @Nullable Double dotProduct,
            @Nullable Double queryNorm,
            @Nullable Double documentNorm) {
        public LaneEntry(int rank, float score) {
            this(rank, score, null, null, null, null, null, null);
        }
    }

    /** One query token's share of a BM25 score. */
    public record TermScore(String term, int termFrequency, long documentFrequency, double idf, double score) {}
}
