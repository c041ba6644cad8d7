package io.tidemark.broker.query;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.TextConditions;
import io.tidemark.api.proto.TextConditions.Match;
import io.tidemark.text.TermMatcher;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A query's tokens and conditions under one analyzer.
 *
 * @param text the query as sent
 * @param embeddedText the query without its excluded text
 * @param analyzer null until the text is parsed
 * @param terms the distinct tokens that score, in the order of their sum
 * @param conditions null if a document matches exactly when it has any term
 */
public record ParsedQuery(
        ByteString text,
        ByteString embeddedText,
        QuerySyntax syntax,
        @Nullable AnalyzerKind analyzer,
        List<ByteString> terms,
        @Nullable TextConditions conditions) {

    /** Returns a query without terms or conditions, for {@link #applyAnalyzer} to parse once the collection is known. */
    public static ParsedQuery deferParsing(ByteString text, QuerySyntax syntax) {
        return new ParsedQuery(text, text, syntax, null, List.of(), null);
    }

    public Match getMatch() {
        return conditions == null ? Match.ANY : conditions.getMatch();
    }

    /** Returns false if no document can match in the keyword lane. */
    public boolean canMatchKeywords() {
        return !terms.isEmpty() || getMatch() == Match.FILTER;
    }

    /** Returns true if a phrase, an exclusion or {@code "match": "all"} also restricts a hybrid search's vector lane. */
    public boolean restrictsVectorLane() {
        return conditions != null
                && canMatchKeywords()
                && (conditions.getMatch() == Match.ALL
                        || conditions.getRequiredPhrasesCount() + conditions.getExcludedPhrasesCount() > 0);
    }

    /** Returns true if every document that satisfies the conditions matches in the keyword lane. */
    public boolean requiresKeywordMatch() {
        return conditions != null && (conditions.getMatch() != Match.ANY || conditions.getRequiredPhrasesCount() > 0);
    }

    public boolean hasPrefix() {
        return conditions != null && !conditions.getPrefix().isEmpty();
    }

    /** Returns this query in the tokens that {@code target} indexes. */
    public ParsedQuery applyAnalyzer(AnalyzerKind target) {
        return target == analyzer ? this : QueryParser.parseQuery(text, syntax, target);
    }

    public CorrectableWords listCorrectableWords() {
        return QueryParser.listCorrectableWords(text, syntax, Objects.requireNonNull(analyzer));
    }

    /** @param corrections the terms that replace results of {@link #listCorrectableWords} */
    public ParsedQuery applyCorrections(Map<ByteString, ByteString> corrections) {
        return QueryParser.parseCorrectedQuery(text, syntax, Objects.requireNonNull(analyzer), corrections);
    }

    TermMatcher createTermMatcher() {
        return new TermMatcher(
                terms,
                conditions == null
                        ? TextConditions.newBuilder()
                                .setAnalyzer(Objects.requireNonNull(analyzer))
                                .build()
                        : conditions);
    }
}
