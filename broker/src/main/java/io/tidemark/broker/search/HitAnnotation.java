package io.tidemark.broker.search;

import io.tidemark.broker.query.KeywordExplainer;
import io.tidemark.broker.query.Snippet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The highlights and score terms of a hit. A part is null if it was not requested, or its lane did not rank the hit. */
public record HitAnnotation(
        @Nullable List<Snippet> snippets,
        KeywordExplainer.@Nullable Explanation keyword,
        @Nullable VectorExplanation vector) {
    public static final HitAnnotation NONE = new HitAnnotation(null, null, null);

    public record VectorExplanation(double dotProduct, double queryNorm, double documentNorm) {}
}
