package io.tidemark.verifier.reference;

import io.tidemark.client.Highlight;
import io.tidemark.client.HighlightOptions;
import io.tidemark.client.StoredDocument;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Checks snippets. The server may choose any windows, but each must be a slice of the text that marks only query
 * tokens. Where the text is ASCII, so that token boundaries need no normalization, it must also mark all of them.
 */
record HighlightChecker(ReferenceQuery query, ReferenceAnalyzer analyzer, HighlightOptions options) {
    private static final Pattern ASCII_TOKEN = Pattern.compile("[A-Za-z0-9]+");

    /** Returns the first defect in the {@code snippets} of a hit. Each searched field has its own, in the document's order. */
    Optional<String> findDefect(
            StoredDocument document, @Nullable List<String> searchFields, List<Highlight> snippets) {
        Map<String, String> texts = document.texts() == null
                ? Map.of("", document.text())
                : ReferenceFields.selectTexts(
                        document.texts(), name -> searchFields == null || searchFields.contains(name));
        List<Highlight> checkedSnippets = new ArrayList<>();
        for (Map.Entry<String, String> field : texts.entrySet()) {
            List<Highlight> fieldSnippets = snippets.stream()
                    .filter(snippet -> field.getKey().equals(Objects.requireNonNullElse(snippet.field(), "")))
                    .toList();
            Optional<String> defect = findDefect(field.getValue(), fieldSnippets);
            if (defect.isPresent()) {
                return defect;
            }
            checkedSnippets.addAll(fieldSnippets);
        }
        return checkedSnippets.equals(snippets)
                ? Optional.empty()
                : Optional.of("has a snippet of a field that was not searched, or out of order: " + snippets);
    }

    /** Returns the first defect in the {@code snippets} of one {@code text}. */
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
            if (!hasValidMatches(codePoints, snippet) || !marksAllAsciiTokens(text, snippet)) {
                return Optional.of("has a snippet with wrong matches: " + snippet);
            }
            previousEnd = snippet.end();
        }
        if (snippets.size() < options.snippetCount() && hasOmittedMatch(text, snippets)) {
            return Optional.of("has a match outside all of its " + snippets.size() + " snippets");
        }
        return Optional.empty();
    }

    private boolean hasValidMatches(int[] codePoints, Highlight snippet) {
        int previousEnd = snippet.start();
        for (Highlight.Match match : snippet.matches()) {
            if (match.start() < previousEnd || match.end() <= match.start() || match.end() > snippet.end()) {
                return false;
            }
            String marked =
                    snippet.text().substring(snippet.getCharIndex(match.start()), snippet.getCharIndex(match.end()));
            if (!isClipped(match) && !hasQueryToken(marked) && !isMatchInAsciiContext(codePoints, match)) {
                return false;
            }
            previousEnd = match.end();
        }
        return !snippet.matches().isEmpty();
    }

    /** A variant, such as a code in groups, can depend on the words around it. */
    private boolean isMatchInAsciiContext(int[] codePoints, Highlight.Match match) {
        int start = match.start();
        while (start > 0 && codePoints[start - 1] <= 0x7F) {
            start--;
        }
        int end = match.start();
        while (end < codePoints.length && codePoints[end] <= 0x7F) {
            end++;
        }
        BitSet expected = findAsciiMatches(new String(codePoints, start, end - start));
        int offset = match.start() - start;
        return expected.previousClearBit(offset) == offset - 1 && expected.nextClearBit(offset) == match.end() - start;
    }

    private boolean hasOmittedMatch(String text, List<Highlight> snippets) {
        if (!ReferenceFolding.isAscii(text)) {
            return false;
        }
        BitSet expected = findAsciiMatches(text);
        BitSet marked = new BitSet();
        snippets.forEach(snippet -> snippet.matches().forEach(match -> marked.set(match.start(), match.end())));
        return expected.stream()
                .anyMatch(index -> !marked.get(index)
                        && expected.nextClearBit(index) - expected.previousClearBit(index) - 1
                                <= options.snippetLength());
    }

    private BitSet findAsciiMatches(String text) {
        BitSet expected = new BitSet();
        if (analyzer.isMultilingual()) {
            ReferenceTokenizer.analyzeText(analyzer, text).stream()
                    .filter(this::isQueryToken)
                    .forEach(token -> expected.set(token.start(), token.end()));
        } else {
            ASCII_TOKEN
                    .matcher(text)
                    .results()
                    .filter(token -> hasQueryToken(token.group()))
                    .forEach(token -> expected.set(token.start(), token.end()));
        }
        return expected;
    }

    private boolean marksAllAsciiTokens(String text, Highlight snippet) {
        if (text.chars().anyMatch(character -> character > 0x7F)
                || isClipped(snippet.matches().getFirst())) {
            return true;
        }
        BitSet marked = new BitSet();
        snippet.matches().forEach(match -> marked.set(match.start(), match.end()));
        BitSet expected = findAsciiMatches(text);
        // Overlapping matches that together cross a bound of the snippet may be marked in part.
        IntPredicate isInsideSnippet = index -> expected.previousClearBit(index) + 1 >= snippet.start()
                && expected.nextClearBit(index) <= snippet.end();
        return marked.stream().allMatch(expected::get)
                && expected.stream().filter(isInsideSnippet).allMatch(marked::get);
    }

    /** A match that is longer than a snippet is cut off. */
    private boolean isClipped(Highlight.Match match) {
        return match.end() - match.start() == options.snippetLength();
    }

    private boolean hasQueryToken(String text) {
        return ReferenceTokenizer.analyzeText(analyzer, text).stream().anyMatch(this::isQueryToken);
    }

    private boolean isQueryToken(ReferenceToken token) {
        return query.terms().contains(token.term()) || query.matchesPrefix(token);
    }
}
