package io.tidemark.broker.query;

import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.TextConditions;
import io.tidemark.api.proto.TextConditions.Phrase;
import io.tidemark.text.Analyzer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Splits a query into ordinary, quoted and excluded text, as docs/search.md specifies. Every text is a valid query. */
public final class QueryParser {
    private static final CharMatcher WHITESPACE = CharMatcher.whitespace();
    private static final CharMatcher QUOTES = CharMatcher.anyOf("\"“”");

    private final QuerySyntax syntax;
    private final CharMatcher quotes;
    private final List<ByteString> scoringTokens = new ArrayList<>();
    private final Set<Phrase> requiredPhrases = new LinkedHashSet<>();
    private final Set<Phrase> excludedPhrases = new LinkedHashSet<>();
    private final StringBuilder embeddedText = new StringBuilder();
    private int tokenCount;
    private boolean isLastTokenOrdinary;

    private QueryParser(QuerySyntax syntax) {
        this.syntax = syntax;
        this.quotes = syntax.hasPhrases() ? QUOTES : CharMatcher.none();
    }

    /** Returns the query in standard tokens, or throws {@code invalid_request} if it has too many. */
    public static ParsedQuery parseQuery(ByteString text, QuerySyntax syntax) {
        QueryParser parser = new QueryParser(syntax);
        if (!syntax.equals(QuerySyntax.PLAIN)) {
            return parser.parseConditions(text);
        }
        return new ParsedQuery(text, text, AnalyzerKind.STANDARD, parser.listTerms(parser.listTokens(text)), null);
    }

    private ParsedQuery parseConditions(ByteString utf8) {
        String text = utf8.toStringUtf8();
        splitText(text);
        List<ByteString> terms = listTerms(scoringTokens);
        TextConditions.Builder builder = TextConditions.newBuilder()
                .setMatch(syntax.match())
                .addAllRequiredPhrases(requiredPhrases)
                .addAllExcludedPhrases(excludedPhrases);
        if (syntax.hasPrefix() && isLastTokenOrdinary && !WHITESPACE.matches(text.charAt(text.length() - 1))) {
            ByteString prefix = scoringTokens.getLast();
            builder.setPrefix(prefix)
                    .setPrefixTermIndex(terms.indexOf(prefix))
                    .setIsPrefixTermRequired(Collections.frequency(scoringTokens, prefix) > 1);
        }
        TextConditions conditions = builder.build();
        return new ParsedQuery(
                utf8,
                ByteString.copyFromUtf8(embeddedText.toString()),
                AnalyzerKind.STANDARD,
                terms,
                conditions.equals(TextConditions.getDefaultInstance()) ? null : conditions);
    }

    private void splitText(String text) {
        CharMatcher exclusionEnds = WHITESPACE.or(quotes);
        int ordinaryStart = 0;
        for (int index = 0; index < text.length(); ) {
            boolean isExcluded = syntax.hasExclusions()
                    && text.charAt(index) == '-'
                    && (index == 0 || WHITESPACE.matches(text.charAt(index - 1)));
            if (!isExcluded && !quotes.matches(text.charAt(index))) {
                index++;
                continue;
            }
            addOrdinaryText(text.substring(ordinaryStart, index));
            int start = isExcluded ? index + 1 : index;
            boolean isQuoted = start < text.length() && quotes.matches(text.charAt(start));
            start += isQuoted ? 1 : 0;
            int end = (isQuoted ? quotes : exclusionEnds).indexIn(text, start);
            end = end < 0 ? text.length() : end;
            addPhrase(text.substring(start, end), isExcluded);
            index = isQuoted ? Math.min(text.length(), end + 1) : end;
            ordinaryStart = index;
        }
        addOrdinaryText(text.substring(ordinaryStart));
    }

    private void addOrdinaryText(String text) {
        isLastTokenOrdinary |= scoringTokens.addAll(listTokens(ByteString.copyFromUtf8(text)));
        embeddedText.append(text).append(' ');
    }

    private void addPhrase(String text, boolean isExcluded) {
        List<ByteString> tokens = listTokens(ByteString.copyFromUtf8(text));
        if (tokens.isEmpty()) {
            return;
        }
        isLastTokenOrdinary = false;
        (isExcluded ? excludedPhrases : requiredPhrases)
                .add(Phrase.newBuilder().addAllTokens(tokens).build());
        if (!isExcluded) {
            scoringTokens.addAll(tokens);
            embeddedText.append(text).append(' ');
        }
    }

    /** Counts every token, and keeps only those within the limit. */
    private List<ByteString> listTokens(ByteString text) {
        List<ByteString> tokens = new ArrayList<>();
        Analyzer.tokenizeText(text, (buffer, offset, length) -> {
            if (++tokenCount <= Limits.MAX_QUERY_TOKEN_COUNT) {
                tokens.add(ByteString.copyFrom(buffer, offset, length));
            }
        });
        return tokens;
    }

    private List<ByteString> listTerms(List<ByteString> tokens) {
        if (tokenCount > Limits.MAX_QUERY_TOKEN_COUNT) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "'query' has " + tokenCount + " tokens, but the limit is " + Limits.MAX_QUERY_TOKEN_COUNT
                            + "; shorten it");
        }
        return List.copyOf(new LinkedHashSet<>(tokens));
    }
}
