package io.tidemark.broker.api.search;

import static io.tidemark.broker.json.JsonArrays.writeStrings;

import io.tidemark.api.proto.Statistics;
import io.tidemark.broker.json.DocumentWriter;
import io.tidemark.broker.json.JsonBody;
import io.tidemark.broker.json.Responses;
import io.tidemark.broker.query.KeywordExplainer;
import io.tidemark.broker.query.Snippet;
import io.tidemark.broker.search.Aggregation;
import io.tidemark.broker.search.HitAnnotation;
import io.tidemark.broker.search.HitAnnotation.VectorExplanation;
import io.tidemark.broker.search.RankedHit;
import io.tidemark.broker.search.RankedHit.LaneRank;
import io.tidemark.broker.search.SearchPage;
import io.tidemark.text.Bm25Formula;
import java.util.concurrent.TimeUnit;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;

/** The body of a search response. A score is printed as the shortest decimal that parses to its float32. */
public record SearchResponse(SearchPage page) implements JsonBody {
    // The names that every hit has are encoded once.
    private static final SerializedString SCORE = new SerializedString("score");
    private static final SerializedString RANK = new SerializedString("rank");
    private static final SerializedString KEYWORD = new SerializedString("keyword");
    private static final SerializedString VECTOR = new SerializedString("vector");

    private static final double MICROS_PER_MILLI = 1_000;

    @Override
    public void writeFields(JsonGenerator json) {
        json.writeNumberProperty("snapshot_ts", page.snapshotTs());
        json.writeNumberProperty("manifest_version", page.manifestVersion());
        json.writeStringProperty("next_cursor", page.nextCursor());
        if (page.isWindowExhausted()) {
            json.writeBooleanProperty("window_exhausted", true);
        }
        if (page.omitsMatches()) {
            json.writeBooleanProperty("omits_matches", true);
        }
        if (!page.unknownFields().isEmpty()) {
            writeStrings(json, "unknown_fields", page.unknownFields());
        }
        if (!page.corrections().isEmpty()) {
            json.writeObjectPropertyStart("corrections");
            page.corrections()
                    .forEach((word, term) -> json.writeStringProperty(word.toStringUtf8(), term.toStringUtf8()));
            json.writeEndObject();
        }
        writeCounts(json, page.counts());
        if (page.explanation() != null) {
            writeExplanation(json, page.explanation());
        }
        json.writeArrayPropertyStart("hits");
        for (int index = 0; index < page.hits().size(); index++) {
            writeHit(json, index);
        }
        json.writeEndArray();
    }

    private void writeHit(JsonGenerator json, int index) {
        RankedHit hit = page.hits().get(index);
        HitAnnotation annotation = page.annotations().isEmpty()
                ? HitAnnotation.NONE
                : page.annotations().get(index);
        json.writeStartObject();
        DocumentWriter.writeDocument(json, page.documents().get(index), page.fields(), "document_vector");
        json.writeName(SCORE).writeNumber(hit.score());
        if (hit.keyword() != null) {
            startLane(json, KEYWORD, hit.keyword());
            if (annotation.keyword() != null) {
                writeKeywordExplanation(json, annotation.keyword());
            }
            json.writeEndObject();
        }
        if (hit.vector() != null) {
            startLane(json, VECTOR, hit.vector());
            if (annotation.vector() != null) {
                writeVectorExplanation(json, annotation.vector());
            }
            json.writeEndObject();
        }
        if (annotation.snippets() != null) {
            Responses.writeObjects(json, "highlights", annotation.snippets(), snippet -> writeSnippet(json, snippet));
        }
        json.writeEndObject();
    }

    private static void startLane(JsonGenerator json, SerializedString laneName, LaneRank laneRank) {
        json.writeName(laneName).writeStartObject();
        json.writeName(RANK).writeNumber(laneRank.rank());
        json.writeName(SCORE).writeNumber(laneRank.score());
    }

    private static void writeKeywordExplanation(JsonGenerator json, KeywordExplainer.Explanation explanation) {
        json.writeNumberProperty("length", explanation.length());
        Responses.writeObjects(json, "terms", explanation.terms(), term -> {
            DocumentWriter.writeUtf8Property(json, "term", term.term());
            json.writeNumberProperty("term_frequency", term.termFrequency());
            json.writeNumberProperty("document_frequency", term.documentFrequency());
            json.writeNumberProperty("idf", term.idf());
            json.writeNumberProperty("score", term.score());
        });
        explanation.prefixScore().ifPresent(score -> json.writeNumberProperty("prefix_score", score));
    }

    private static void writeVectorExplanation(JsonGenerator json, VectorExplanation explanation) {
        json.writeNumberProperty("dot_product", explanation.dotProduct());
        json.writeNumberProperty("query_norm", explanation.queryNorm());
        json.writeNumberProperty("document_norm", explanation.documentNorm());
    }

    private static void writeSnippet(JsonGenerator json, Snippet snippet) {
        if (!snippet.field().isEmpty()) {
            json.writeStringProperty("field", snippet.field());
        }
        json.writeStringProperty("text", snippet.text());
        json.writeNumberProperty("start", snippet.start());
        json.writeNumberProperty("end", snippet.end());
        json.writeArrayPropertyStart("matches");
        for (int index = 0; index < snippet.matchOffsets().length(); index += 2) {
            json.writeStartObject();
            json.writeNumberProperty("start", snippet.matchOffsets().get(index));
            json.writeNumberProperty("end", snippet.matchOffsets().get(index + 1));
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private static void writeCounts(JsonGenerator json, Aggregation.Counts counts) {
        if (counts.matchCount().isPresent()) {
            json.writeNumberProperty("match_count", counts.matchCount().getAsLong());
        }
        if (counts.facets().isEmpty()) {
            return;
        }
        json.writeObjectPropertyStart("facets");
        counts.facets()
                .forEach((field, values) -> Responses.writeObjects(json, field, values, facetCount -> {
                    json.writeName("value");
                    if (facetCount.isBound() && facetCount.value().hasStringValue()) {
                        json.writeNumber(facetCount.value().getStringValue());
                    } else {
                        DocumentWriter.writeValue(json, facetCount.value());
                    }
                    json.writeNumberProperty("count", facetCount.count());
                }));
        json.writeEndObject();
    }

    private static void writeExplanation(JsonGenerator json, SearchPage.Explanation explanation) {
        Statistics statistics = explanation.statistics();
        json.writeObjectPropertyStart("explain");
        json.writeNumberProperty("document_count", statistics.getDocumentCount());
        json.writeNumberProperty(
                "average_length",
                statistics.getDocumentCount() == 0 ? 0 : Bm25Formula.computeAverageLength(statistics));
        json.writeObjectPropertyStart("stages_ms");
        explanation
                .stageNanos()
                .forEach((stage, nanos) ->
                        json.writeNumberProperty(stage, TimeUnit.NANOSECONDS.toMicros(nanos) / MICROS_PER_MILLI));
        json.writeEndObject();
        json.writeEndObject();
    }
}
