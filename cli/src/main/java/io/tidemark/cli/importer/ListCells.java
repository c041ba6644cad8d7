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
    /** PostgreSQL writes no space after a comma. */
    private static final Pattern PYTHON_SET_START = Pattern.compile("\\{(?:'[^'\"]*+'|\"[^\"\\\\]*+\"),\\s++['\"]");

    /** Python means the word, and PostgreSQL the word with its quotes. */
    private static final Pattern AMBIGUOUS_SET = Pattern.compile("\\{'[^',]*+'}");

    /** A quote after a letter or a digit is an apostrophe or a unit. */
    private static final Pattern STRING_LITERAL = Pattern.compile("(?<![\\p{L}\\p{N}])(?:" + STRING_REGEX + ")");

    /** A dictionary, or a call such as {@code array([...])}. Splitting these at commas gives wrong elements. */
    private static final Pattern UNSUPPORTED_PYTHON_START =
            Pattern.compile("\\{(?:'[^']*+'|-?[0-9]++): |[\\w.]++\\([\\[{]");

    private static final Set<String> EMPTY_R_VECTORS =
            Set.of("c()", "list()", "character(0)", "integer(0)", "numeric(0)", "logical(0)");
    private static final Pattern R_VECTOR_START =
            Pattern.compile("(?:c|list)\\(\\s*+(?:[\"'`\\d-]|NA|NULL|TRUE|FALSE|[\\w.]++\\s*+[=(])");

    private static final Pattern BRACKETED_ELEMENT_START = Pattern.compile("\\[[^\\[\\]\"']*+\\].");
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
        if (text.equals("set()") || EMPTY_R_VECTORS.contains(text)) {
            return Optional.of(List.of());
        }
        if (R_VECTOR_START.matcher(text).lookingAt()) {
            return text.endsWith(")")
                    ? parseElements(
                            stripDelimiters(text.substring(text.indexOf('('))),
                            JSON_ELEMENT,
                            ListCells::parseJsonString,
                            IS_NUMBER)
                    : Optional.empty();
        }
        if (AMBIGUOUS_SET.matcher(text).matches()
                || UNSUPPORTED_PYTHON_START.matcher(text).lookingAt()) {
            return Optional.empty();
        }
        if (text.startsWith("{") && text.endsWith("}")) {
            return PYTHON_SET_START.matcher(text).lookingAt()
                    ? parseElements(
                            stripDelimiters(text), JSON_ELEMENT, ListCells::parseJsonString, IS_POSTGRES_ELEMENT)
                    : parseElements(
                            stripDelimiters(text),
                            POSTGRES_ELEMENT,
                            ListCells::parsePostgresString,
                            IS_POSTGRES_ELEMENT);
        }
        boolean startsQuotedList = QUOTED_LIST_START.matcher(text).lookingAt();
        if ((text.startsWith("[")
                        && text.endsWith("]")
                        && !BRACKETED_ELEMENT_START.matcher(text).lookingAt())
                || isTuple(text)
                || (startsQuotedList && text.startsWith("(") && text.endsWith(")"))) {
            return parseElements(stripDelimiters(text), JSON_ELEMENT, ListCells::parseJsonString, IS_NUMBER);
        }
        return startsQuotedList
                ? Optional.empty()
                : parseElements(text, PLAIN_ELEMENT, ListCells::stripDelimiters, _ -> true);
    }

    /** Returns whether {@code text} has a comma, and starts with a parenthesis that closes only at its end. */
    private static boolean isTuple(String text) {
        if (!text.startsWith("(") || !text.endsWith(")") || !text.contains(",")) {
            return false;
        }
        String unquoted = STRING_LITERAL.matcher(text).replaceAll("");
        int depth = 1;
        for (int index = 1; index < unquoted.length() - 1 && depth > 0; index++) {
            if (unquoted.charAt(index) == '(') {
                depth++;
            } else if (unquoted.charAt(index) == ')') {
                depth--;
            }
        }
        return depth == 1;
    }

    static boolean isRVector(String strippedCell) {
        return EMPTY_R_VECTORS.contains(strippedCell)
                || R_VECTOR_START.matcher(strippedCell).lookingAt();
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
