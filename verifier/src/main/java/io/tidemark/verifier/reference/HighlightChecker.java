package io.tidemark.verifier.reference;

import io.tidemark.client.Analyzer;
import io.tidemark.client.Highlight;
import io.tidemark.client.HighlightOptions;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Checks snippets. The server may choose any windows, but each must be a slice of the text that marks only query
 * tokens. Where the text is ASCII, so that token boundaries need no normalization, it must also mark all of them.
 */
record HighlightChecker(ReferenceQuery query, Analyzer analyzer, HighlightOptions options) {
    private static final Pattern ASCII_TOKEN = Pattern.compile("[A-Za-z0-9]+");

    /** Returns the first defect in {@code snippets} of the document {@code text}. */
    Optional<String> findDefect(String text, List<Highlight> snippets) {
        if (snippets.size() > options.snippetCount() || snippets.isEmpty() == hasQueryToken(text)) {
            return Optional.of("has " + snippets.size() + " snippets");
        }
        int[] codePoints = text.codePoints().toArray();
        int previousEnd = 0;
        for (Highlight snippet : snippets) {
            int length = snippet.end() - snippet.start();
            if (snippet.start() < previousEnd
                    || length < 1
                    || length > options.snippetLength()
                    || snippet.end() > codePoints.length
                    || !snippet.text().equals(new String(codePoints, snippet.start(), length))) {
                return Optional.of("has a snippet with wrong bounds or text: " + snippet);
            }
            if (!hasValidMatches(snippet) || !marksAllAsciiTokens(text, snippet)) {
                return Optional.of("has a snippet with wrong matches: " + snippet);
            }
            previousEnd = snippet.end();
        }
        return Optional.empty();
    }

    private boolean hasValidMatches(Highlight snippet) {
        int previousEnd = snippet.start();
        for (Highlight.Match match : snippet.matches()) {
            if (match.start() < previousEnd || match.end() <= match.start() || match.end() > snippet.end()) {
                return false;
            }
            String marked =
                    snippet.text().substring(snippet.getCharIndex(match.start()), snippet.getCharIndex(match.end()));
            if (!isClipped(match) && !hasQueryToken(marked)) {
                return false;
            }
            previousEnd = match.end();
        }
        return !snippet.matches().isEmpty();
    }

    private boolean marksAllAsciiTokens(String text, Highlight snippet) {
        if (text.chars().anyMatch(character -> character > 0x7F)
                || isClipped(snippet.matches().getFirst())) {
            return true;
        }
        return ASCII_TOKEN
                .matcher(text)
                .results()
                .filter(token -> token.start() >= snippet.start()
                        && token.end() <= snippet.end()
                        && hasQueryToken(token.group()))
                .map(token -> new Highlight.Match(token.start(), token.end()))
                .toList()
                .equals(snippet.matches());
    }

    /** A match that is longer than a snippet is cut off. */
    private boolean isClipped(Highlight.Match match) {
        return match.end() - match.start() == options.snippetLength();
    }

    private boolean hasQueryToken(String text) {
        return ReferenceTokenizer.analyzeTokens(analyzer, ReferenceTokenizer.tokenizeText(text)).stream()
                .anyMatch(token -> query.terms().contains(token) || query.matchesPrefix(token));
    }
}
