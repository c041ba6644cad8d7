package io.tidemark.cli.importer;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Refuses a tab-separated file that is valid both with and without backslash escapes. An instance checks one file. */
final class EscapeCheck {
    private static final Pattern ESCAPE = Pattern.compile("\\\\[\\\\0bfnrtv]|^\\\\N$");
    private static final CharMatcher ALWAYS_ESCAPED = CharMatcher.anyOf("\\\n\t");

    private final String fileName;
    /** Whether a row so far has a character that mysql and PostgreSQL's COPY would have escaped. */
    private boolean isUnescaped;

    EscapeCheck(String fileName) {
        this.fileName = fileName;
    }

    void checkRow(long lineNumber, List<String> cells) {
        if (isUnescaped || cells.stream().noneMatch(ALWAYS_ESCAPED::matchesAnyOf)) {
            return;
        }
        isUnescaped = cells.stream()
                .anyMatch(
                        cell -> ALWAYS_ESCAPED.matchesAnyOf(ESCAPE.matcher(cell).replaceAll("")));
        for (String cell : cells) {
            Matcher escape = ESCAPE.matcher(cell);
            if (!isUnescaped && escape.find()) {
                throw new ImportException(
                        fileName + ":" + lineNumber,
                        "a cell contains " + escape.group() + ", which is an escape in the output of mysql and"
                                + " PostgreSQL's COPY; pass --quoting backslash for such a file, or --quoting rfc4180"
                                + " or none if backslashes are ordinary text");
            }
        }
    }
}
