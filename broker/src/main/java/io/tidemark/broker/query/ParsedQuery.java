package io.tidemark.broker.query;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.TextConditions;
import io.tidemark.api.proto.TextConditions.Match;
import io.tidemark.api.proto.TextConditions.Phrase;
import io.tidemark.text.Analyzer;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query's tokens and conditions under one analyzer.
 *
 * @param text the query as sent
 * @param embeddedText the query without its excluded text
 * @param terms the distinct tokens that score, in the order of their first occurrence
 * @param conditions null if a document matches exactly when it has any term
 */
public record ParsedQuery(
        ByteString text,
        ByteString embeddedText,
        AnalyzerKind analyzer,
        List<ByteString> terms,
        @Nullable TextConditions conditions) {

    public Match getMatch() {
        return conditions == null ? Match.ANY : conditions.getMatch();
    }

    /** Returns false if no document can match in the keyword lane. */
    public boolean canMatchKeywords() {
        return !terms.isEmpty() || getMatch() == Match.FILTER;
    }

    public boolean hasPrefix() {
        return conditions != null && !conditions.getPrefix().isEmpty();
    }

    /** Returns whether an indexed token, which is term {@code termIndex} or else -1, satisfies the prefix clause. */
    boolean satisfiesPrefix(int termIndex, byte[] buffer, int offset, int length) {
        if (conditions == null || conditions.getPrefix().isEmpty()) {
            return false;
        }
        ByteString prefix = conditions.getPrefix();
        int commonLength = 0;
        while (commonLength < Math.min(length, prefix.size())
                && buffer[offset + commonLength] == prefix.byteAt(commonLength)) {
            commonLength++;
        }
        return commonLength == prefix.size() || termIndex == conditions.getPrefixTermIndex();
    }

    /** Converts a query of standard tokens to the tokens that {@code target} indexes. */
    public ParsedQuery applyAnalyzer(AnalyzerKind target) {
        if (target == analyzer) {
            return this;
        }
        List<ByteString> stems = stemTokens(target, terms);
        List<ByteString> distinctStems = List.copyOf(new LinkedHashSet<>(stems));
        if (conditions == null) {
            return new ParsedQuery(text, embeddedText, target, distinctStems, null);
        }
        TextConditions.Builder stemmed = conditions.toBuilder()
                .setAnalyzer(target)
                .clearRequiredPhrases()
                .addAllRequiredPhrases(stemPhrases(target, conditions.getRequiredPhrasesList()))
                .clearExcludedPhrases()
                .addAllExcludedPhrases(stemPhrases(target, conditions.getExcludedPhrasesList()));
        if (hasPrefix()) {
            ByteString stem = stems.get(conditions.getPrefixTermIndex());
            stemmed.setPrefixTermIndex(distinctStems.indexOf(stem))
                    .setIsPrefixTermRequired(
                            conditions.getIsPrefixTermRequired() || Collections.frequency(stems, stem) > 1);
        }
        return new ParsedQuery(text, embeddedText, target, distinctStems, stemmed.build());
    }

    private static List<Phrase> stemPhrases(AnalyzerKind analyzer, List<Phrase> phrases) {
        return phrases.stream()
                .map(phrase -> Phrase.newBuilder()
                        .addAllTokens(stemTokens(analyzer, phrase.getTokensList()))
                        .build())
                .distinct()
                .toList();
    }

    private static List<ByteString> stemTokens(AnalyzerKind analyzer, List<ByteString> tokens) {
        return tokens.stream().map(token -> Analyzer.stemToken(analyzer, token)).toList();
    }
}
