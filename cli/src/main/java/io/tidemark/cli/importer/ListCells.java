package io.tidemark.cli.importer;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.json.JsonMapper;

/** Reads a list from one cell: separated by commas, or as JSON, Python or PostgreSQL writes an array. */
final class ListCells {
    static final String DESCRIPTION = "a list of strings, such as a, b or [\"a\", \"b\"] or {a,b}";

    private static final Pattern ELEMENT = Pattern.compile(
            "\\G\\s*+(?:(?<quoted>\"(?:[^\"\\\\]++|\\\\.)*+\"|'(?:[^'\\\\]++|\\\\.)*+')\\s*+|(?<bare>[^,]*+))(?:,|\\z)");
    private static final Pattern QUOTED_LIST_START = Pattern.compile("[\\[{(]\\s*[\"']|\\(\\)$");
    private static final Predicate<String> IS_NUMBER =
            Pattern.compile("-?[0-9.]+").asMatchPredicate();
    private static final Predicate<String> IS_POSTGRES_ELEMENT =
            Pattern.compile("(?!NULL$)[^{}\"\\\\]+").asMatchPredicate();
    private static final JsonMapper STRING_MAPPER = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_SINGLE_QUOTES, JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS)
            .build();

    private ListCells() {}

    /** Returns empty for a cell in brackets that is not a flat array of strings or numbers. */
    static Optional<List<String>> parseCell(String cell) {
        String text = cell.strip();
        if (text.startsWith("{") && text.endsWith("}")) {
            return parseElements(text.substring(1, text.length() - 1), IS_POSTGRES_ELEMENT);
        }
        boolean startsQuotedList = QUOTED_LIST_START.matcher(text).lookingAt();
        if ((text.startsWith("[") && text.endsWith("]"))
                || (startsQuotedList && text.startsWith("(") && text.endsWith(")"))) {
            return parseElements(text.substring(1, text.length() - 1), IS_NUMBER);
        }
        return startsQuotedList ? Optional.empty() : parseElements(text, _ -> true);
    }

    private static Optional<List<String>> parseElements(String text, Predicate<String> isValidWithoutQuotes) {
        List<String> elements = new ArrayList<>();
        for (Matcher element = ELEMENT.matcher(text); element.find(); ) {
            String bare = element.group("bare");
            if (bare == null) {
                try {
                    elements.add(STRING_MAPPER.readValue(element.group("quoted"), String.class));
                } catch (JacksonException unknownEscape) {
                    return Optional.empty();
                }
            } else if (!bare.isBlank()) {
                if (!isValidWithoutQuotes.test(bare.strip())) {
                    return Optional.empty();
                }
                elements.add(CharMatcher.whitespace().trimFrom(bare));
            }
        }
        return Optional.of(List.copyOf(elements));
    }
}
