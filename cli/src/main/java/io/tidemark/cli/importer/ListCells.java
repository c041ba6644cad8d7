package io.tidemark.cli.importer;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.json.JsonMapper;

/** Reads a list from one cell: separated by commas, or as JSON, Python, R or PostgreSQL writes an array. */
final class ListCells {
    static final String DESCRIPTION = "a list of strings, such as a, b or [\"a\", \"b\"] or {a,b}";

    private static final String STRING_REGEX = "\"(?:[^\"\\\\]++|\\\\.)*+\"|'(?:[^'\\\\]++|\\\\.)*+'";
    private static final Pattern JSON_ELEMENT = compileElement(STRING_REGEX);
    private static final Pattern POSTGRES_ELEMENT = compileElement("\"(?:[^\"\\\\]++|\\\\.)*+\"");
    private static final Pattern PLAIN_ELEMENT = compileElement("\"[^\"]*+\"");
    private static final Pattern POSTGRES_ESCAPE = Pattern.compile("\\\\(.)");
    private static final Set<String> EMPTY_LISTS =
            Set.of("()", "set()", "character(0)", "integer(0)", "numeric(0)", "logical(0)");
    /** {@code 1:3} is a range of R or a ratio, and {@code (1)} is no tuple. */
    private static final Pattern AMBIGUOUS_CELL = Pattern.compile("-?[0-9]++:-?[0-9]++|\\([^,]*+");
    /** A call such as {@code array([...])}. */
    private static final Pattern UNSUPPORTED_START = Pattern.compile("[\\w.]++\\([\\[{]");

    private static final Pattern OPENING_BRACKET = Pattern.compile("[\\[{]|(?:c|list)?\\(");
    private static final Predicate<String> IS_NUMBER =
            Pattern.compile("-?[0-9.]+").asMatchPredicate();
    /** PostgreSQL quotes an element with a space. A leading apostrophe may be the quote of a Python set. */
    private static final Predicate<String> IS_POSTGRES_ELEMENT =
            Pattern.compile("(?!NULL$|')[^{}\"\\\\\\s]+").asMatchPredicate();

    private static final JsonMapper STRING_MAPPER = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_SINGLE_QUOTES, JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS)
            .build();

    private ListCells() {}

    /** The opening bracket alone selects the syntax. Returns empty if the cell is ambiguous, or no flat list in that syntax. */
    static Optional<List<String>> parseCell(String cell) {
        String text = cell.strip();
        if (EMPTY_LISTS.contains(text)) {
            return Optional.of(List.of());
        }
        if (AMBIGUOUS_CELL.matcher(text).matches()
                || UNSUPPORTED_START.matcher(text).lookingAt()) {
            return Optional.empty();
        }
        Matcher opening = OPENING_BRACKET.matcher(text);
        if (!opening.lookingAt()) {
            return parseElements(text, PLAIN_ELEMENT, ListCells::stripDelimiters, _ -> true);
        }
        String closingBracket = switch (opening.group()) {
            case "[" -> "]";
            case "{" -> "}";
            default -> ")";
        };
        if (!text.endsWith(closingBracket)) {
            return Optional.empty();
        }
        String content = text.substring(opening.end(), text.length() - 1);
        return closingBracket.equals("}")
                ? parseElements(content, POSTGRES_ELEMENT, ListCells::parsePostgresString, IS_POSTGRES_ELEMENT)
                : parseElements(content, JSON_ELEMENT, ListCells::parseJsonString, IS_NUMBER);
    }

    private static Pattern compileElement(String quotedRegex) {
        return Pattern.compile("\\G\\s*+(?:(?<quoted>" + quotedRegex + ")\\s*+|(?<bare>[^,]*+))(?:,|\\z)");
    }

    private static String stripDelimiters(String text) {
        return text.substring(1, text.length() - 1);
    }

    private static String parseJsonString(String quoted) {
        return STRING_MAPPER.readValue(quoted, String.class);
    }

    private static String parsePostgresString(String quoted) {
        return POSTGRES_ESCAPE.matcher(stripDelimiters(quoted)).replaceAll("$1");
    }

    private static Optional<List<String>> parseElements(
            String text,
            Pattern elementPattern,
            UnaryOperator<String> quotedParser,
            Predicate<String> isValidWithoutQuotes) {
        List<String> elements = new ArrayList<>();
        for (Matcher element = elementPattern.matcher(text); element.find(); ) {
            String bare = element.group("bare");
            if (bare == null) {
                try {
                    elements.add(quotedParser.apply(element.group("quoted")));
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
