package io.tidemark.cli;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import io.tidemark.client.Highlight;
import io.tidemark.client.Hit;
import io.tidemark.client.Json;
import io.tidemark.client.SearchResponse;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.json.JsonWriteFeature;

/** Formats results for a terminal. Control characters in stored text never reach it. */
final class TerminalOutput {
    private static final int MAX_TEXT_LENGTH = 80;
    private static final CharMatcher SEPARATORS = CharMatcher.javaIsoControl().or(CharMatcher.whitespace());

    private TerminalOutput() {}

    /** Escapes non-ASCII characters, so that the output is valid JSON in any locale. */
    static void printJson(PrintWriter output, Object value) {
        output.println(Json.MAPPER
                .writerWithDefaultPrettyPrinter()
                .with(JsonWriteFeature.ESCAPE_NON_ASCII)
                .writeValueAsString(value));
    }

    static void printHits(PrintWriter output, List<Hit> hits) {
        if (hits.isEmpty()) {
            output.println("No hits.");
            return;
        }
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("ID", "SCORE", "KEYWORD", "VECTOR", "TEXT"));
        for (Hit hit : hits) {
            rows.add(List.of(
                    hit.id(),
                    formatScore(hit.score()),
                    formatRank(hit.keyword()),
                    formatRank(hit.vector()),
                    hit.highlights().isEmpty() ? abbreviateText(formatTexts(hit)) : formatSnippets(hit.highlights())));
        }
        printTable(output, rows);
    }

    static void printUnknownFields(PrintWriter errors, List<String> fields) {
        fields.forEach(field -> errors.println("warning: no document has the attribute '"
                + CharMatcher.javaIsoControl().replaceFrom(field, ' ') + "'"));
    }

    static void printCorrections(PrintWriter output, Map<String, String> corrections) {
        corrections.forEach(
                (word, correction) -> output.println("Searched for '" + correction + "' in place of '" + word + "'."));
    }

    static void printAggregates(PrintWriter output, SearchResponse response) {
        if (response.facets() != null && !response.facets().isEmpty()) {
            List<List<String>> rows = new ArrayList<>(List.of(List.of("FACET", "VALUE", "COUNT")));
            response.facets()
                    .forEach((field, counts) -> counts.forEach(
                            count -> rows.add(List.of(field, count.value().toString(), Long.toString(count.count())))));
            printTable(output, rows);
            output.println();
        }
        if (response.matchCount() != null) {
            output.println("match_count " + response.matchCount());
        }
    }

    static void printExplanation(PrintWriter output, SearchResponse response) {
        if (response.explain() == null) {
            return;
        }
        List<List<String>> rows = new ArrayList<>(List.of(List.of("ID", "TERM", "TF", "DF", "SCORE")));
        for (Hit hit : response.hits()) {
            Hit.LaneEntry keyword = hit.keyword();
            if (keyword != null && keyword.terms() != null) {
                keyword.terms()
                        .forEach(term -> rows.add(List.of(
                                hit.id(),
                                term.term(),
                                Integer.toString(term.termFrequency()),
                                Long.toString(term.documentFrequency()),
                                formatScore(term.score()))));
            }
            if (keyword != null && keyword.prefixScore() != null) {
                rows.add(List.of(hit.id(), "(prefix)", "", "", formatScore(keyword.prefixScore())));
            }
            if (hit.vector() != null) {
                rows.add(List.of(
                        hit.id(), "(cosine)", "", "", formatScore(hit.vector().score())));
            }
        }
        printTable(output, rows);
        output.println();
        output.println("stages_ms " + response.explain().stagesMs());
    }

    /** Aligns the columns of {@code rows}, which must have equal lengths. */
    static void printTable(PrintWriter output, List<List<String>> rows) {
        int columnCount = rows.isEmpty() ? 0 : rows.getFirst().size();
        int[] widths = IntStream.range(0, columnCount)
                .map(column -> rows.stream()
                        .mapToInt(row -> flattenText(row.get(column)).length())
                        .max()
                        .orElse(0))
                .toArray();
        for (List<String> row : rows) {
            output.println(IntStream.range(0, columnCount)
                    .mapToObj(column -> Strings.padEnd(flattenText(row.get(column)), widths[column], ' '))
                    .collect(Collectors.joining("  "))
                    .stripTrailing());
        }
    }

    private static String formatScore(double score) {
        return String.format(Locale.ROOT, "%.4f", score);
    }

    private static String formatTexts(Hit hit) {
        return hit.text()
                + hit.texts().entrySet().stream()
                        .map(field -> field.getKey() + ": " + field.getValue())
                        .collect(Collectors.joining(" | "));
    }

    /** Puts each match in square brackets. */
    private static String formatSnippets(List<Highlight> snippets) {
        List<String> texts = new ArrayList<>();
        for (Highlight snippet : snippets) {
            StringBuilder text = new StringBuilder(snippet.text());
            for (Highlight.Match match : snippet.matches().reversed()) {
                text.insert(snippet.getCharIndex(match.end()), ']').insert(snippet.getCharIndex(match.start()), '[');
            }
            texts.add((snippet.field() == null ? "" : snippet.field() + ": ") + text);
        }
        return String.join(" ... ", texts);
    }

    private static String formatRank(Hit.@Nullable LaneEntry entry) {
        return entry == null ? "-" : "#" + entry.rank();
    }

    private static String flattenText(String text) {
        return SEPARATORS.trimAndCollapseFrom(text, ' ');
    }

    private static String abbreviateText(String text) {
        String line = flattenText(text);
        return line.codePointCount(0, line.length()) <= MAX_TEXT_LENGTH
                ? line
                : line.substring(0, line.offsetByCodePoints(0, MAX_TEXT_LENGTH - 3)) + "...";
    }
}
