package io.tidemark.broker.query;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.ByteString;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.Texts;
import io.tidemark.text.Bm25Formula;
import io.tidemark.text.TermMatcher;
import java.util.List;
import java.util.OptionalDouble;

/** Recomputes the terms of a keyword score from a document's text. */
public final class KeywordExplainer {
    /** {@code terms} are those that occur. {@code prefixScore} is empty if the query has no prefix clause. */
    public record Explanation(int length, List<TermScore> terms, OptionalDouble prefixScore) {}

    public record TermScore(ByteString term, int termFrequency, long documentFrequency, double idf, double score) {}

    private final ParsedQuery query;
    private final Statistics statistics;
    private final TermMatcher matcher;

    /** {@code statistics} has a document frequency for each term of {@code query}. */
    public KeywordExplainer(ParsedQuery query, Statistics statistics) {
        this.query = query;
        this.statistics = statistics;
        this.matcher = query.createTermMatcher();
    }

    public Explanation explainScore(ByteString storedText, AnalysisDeadline deadline) {
        TermCounter counter = new TermCounter();
        for (Texts.Entry field : TextFields.listFields(storedText)) {
            counter.weight = field.getWeight();
            matcher.visitTokens(field.getText(), deadline::checkExpiry, deadline.wrapVisitor(counter));
        }
        double lengthNorm = Bm25Formula.computeLengthNorm(counter.length, Bm25Formula.computeAverageLength(statistics));
        // A page can have millions of terms, so each is kept as its index and frequency until it is serialized.
        ImmutableLongArray.Builder occurrences = ImmutableLongArray.builder();
        for (int term = 0; term < counter.frequencies.length; term++) {
            int frequency = counter.frequencies[term];
            if (frequency > 0) {
                occurrences.add(((long) term << Integer.SIZE) | frequency);
            }
        }
        List<TermScore> terms = Lists.transform(
                occurrences.build().trimmed().asList(),
                packed -> computeTermScore((int) (packed >>> Integer.SIZE), packed.intValue(), lengthNorm));
        double prefixScore = counter.satisfiesPrefix ? Bm25Formula.PREFIX_SCORE : 0;
        return new Explanation(
                counter.length, terms, query.hasPrefix() ? OptionalDouble.of(prefixScore) : OptionalDouble.empty());
    }

    private TermScore computeTermScore(int term, int frequency, double lengthNorm) {
        long documentFrequency = statistics.getDocumentFrequencies(term);
        double idf = Bm25Formula.computeIdf(statistics.getDocumentCount(), documentFrequency);
        double score = Bm25Formula.computeTermScore(idf, frequency, lengthNorm);
        return new TermScore(query.terms().get(term), frequency, documentFrequency, idf, score);
    }

    private final class TermCounter implements TermMatcher.Visitor {
        private final int[] frequencies = new int[query.terms().size()];
        private int weight;
        private int length;
        private boolean satisfiesPrefix;

        @Override
        public void visitToken(int term, boolean satisfiesPrefix, int start, int end) {
            length += weight;
            if (term >= 0) {
                frequencies[term] += weight;
            }
            this.satisfiesPrefix |= satisfiesPrefix;
        }
    }
}
