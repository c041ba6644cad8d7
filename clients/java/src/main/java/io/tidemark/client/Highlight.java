package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A snippet of plain text. All offsets count code points from the start of the document's text or field, and ends are exclusive.
 *
 * @param field the text field; null in a collection without {@code text_fields}
 */
public record Highlight(
        String text,
        int start,
        int end,
        List<Match> matches,
        @Nullable String field) {
    @JsonCreator
    public Highlight {}

    public Highlight(String text, int start, int end, List<Match> matches) {
        this(text, start, end, matches, null);
    }

    /** An occurrence of a query token. */
    public record Match(int start, int end) {}

    /** Returns the position of a document's code point {@code offset} in {@link #text}, for use with String methods. */
    public int getCharIndex(int offset) {
        return text.offsetByCodePoints(0, offset - start);
    }
}
