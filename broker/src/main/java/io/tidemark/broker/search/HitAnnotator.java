package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.Texts;
import io.tidemark.broker.admission.LargeRequestParser;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.broker.catalog.ClientVectors;
import io.tidemark.broker.query.AnalysisDeadline;
import io.tidemark.broker.query.HighlightOptions;
import io.tidemark.broker.query.Highlighter;
import io.tidemark.broker.query.KeywordExplainer;
import io.tidemark.broker.query.Snippet;
import io.tidemark.broker.search.HitAnnotation.VectorExplanation;
import io.tidemark.query.Deadline;
import io.tidemark.text.Embedding;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the highlights and score terms of a page from its stored documents, so that readers need not. */
final class HitAnnotator {
    /** Highlighting holds several ints for each character of the one text that it works on. */
    private static final int WORKING_BYTES_PER_TEXT_BYTE = 24;

    /** The objects of an annotation or a snippet, without the contents of their arrays. */
    private static final long OVERHEAD_BYTES = 128;

    private final @Nullable Highlighter highlighter;
    private final @Nullable KeywordExplainer keywordExplainer;
    private final AnalysisDeadline analysisDeadline;
    private final boolean hasClientVectors;
    private final float[] queryVector;

    private HitAnnotator(SearchRequest request, Statistics statistics, Deadline deadline) {
        analysisDeadline = new AnalysisDeadline(deadline);
        HighlightOptions highlight = request.response().highlight();
        highlighter = highlight == null ? null : new Highlighter(request.parsedQuery(), statistics, highlight);
        keywordExplainer =
                request.response().explains() ? new KeywordExplainer(request.parsedQuery(), statistics) : null;
        hasClientVectors = !request.vector().isEmpty();
        queryVector = getVector(request.vector(), request.parsedQuery().embeddedText());
    }

    /** Returns one annotation for each hit, or none if {@code request} has neither highlight nor explain. */
    static List<HitAnnotation> annotateHits(
            String collectionName,
            SearchRequest request,
            Statistics statistics,
            List<RankedHit> hits,
            List<StoredDocument> documents,
            Deadline deadline,
            Reservation memory) {
        if (request.response().highlight() == null && !request.response().explains()) {
            return List.of();
        }
        HitAnnotator annotator = new HitAnnotator(request, statistics, deadline);
        long maxTextBytes = documents.stream()
                .mapToLong(document -> document.getText().size())
                .max()
                .orElse(0);
        memory.reserveBytes(WORKING_BYTES_PER_TEXT_BYTE * maxTextBytes, deadline);
        long totalTextBytes = documents.stream()
                .mapToLong(document -> document.getText().size())
                .sum();
        return LargeRequestParser.analyzePage(
                collectionName,
                totalTextBytes,
                deadline,
                () -> annotator.annotatePage(hits, documents, deadline, memory));
    }

    private List<HitAnnotation> annotatePage(
            List<RankedHit> hits, List<StoredDocument> documents, Deadline deadline, Reservation memory) {
        List<HitAnnotation> annotations = new ArrayList<>(hits.size());
        for (int index = 0; index < hits.size(); index++) {
            analysisDeadline.checkExpiry();
            annotations.add(annotateHit(hits.get(index), documents.get(index)));
            memory.reserveBytes(estimateBytes(annotations.getLast()), deadline);
        }
        return annotations;
    }

    private HitAnnotation annotateHit(RankedHit hit, StoredDocument document) {
        return new HitAnnotation(
                highlighter == null ? null : highlightFields(highlighter, document.getText()),
                keywordExplainer == null || hit.keyword() == null
                        ? null
                        : keywordExplainer.explainScore(document.getText(), analysisDeadline),
                keywordExplainer == null || hit.vector() == null ? null : explainVectorScore(document));
    }

    private List<Snippet> highlightFields(Highlighter fieldHighlighter, ByteString storedText) {
        List<Snippet> snippets = new ArrayList<>();
        for (Texts.Entry field : TextFields.listFields(storedText)) {
            for (Snippet snippet : fieldHighlighter.listSnippets(field.getText(), analysisDeadline)) {
                snippets.add(snippet.withField(field.getName()));
            }
        }
        return snippets;
    }

    private VectorExplanation explainVectorScore(StoredDocument document) {
        float[] documentVector = getVector(document.getVector(), TextFields.joinFields(document.getText()));
        return new VectorExplanation(
                computeDotProduct(queryVector, documentVector),
                Math.sqrt(computeDotProduct(queryVector, queryVector)),
                Math.sqrt(computeDotProduct(documentVector, documentVector)));
    }

    private float[] getVector(ByteString clientVector, ByteString text) {
        if (hasClientVectors) {
            return ClientVectors.decodeVector(clientVector);
        }
        byte[] embedding = Embedding.embedText(text);
        float[] vector = new float[embedding.length];
        for (int i = 0; i < vector.length; i++) {
            vector[i] = embedding[i];
        }
        return vector;
    }

    private static double computeDotProduct(float[] left, float[] right) {
        double sum = 0;
        for (int i = 0; i < left.length; i++) {
            sum += (double) left[i] * right[i];
        }
        return sum;
    }

    private static long estimateBytes(HitAnnotation annotation) {
        long sizeBytes = annotation.keyword() == null
                ? 0
                : (long) Long.BYTES * annotation.keyword().terms().size();
        if (annotation.snippets() != null) {
            for (Snippet snippet : annotation.snippets()) {
                sizeBytes += OVERHEAD_BYTES
                        + (long) Character.BYTES * snippet.text().length()
                        + (long) Integer.BYTES * snippet.matchOffsets().length();
            }
        }
        return OVERHEAD_BYTES + sizeBytes;
    }
}
