package io.tidemark.client;

import java.util.List;

/**
 * A snippet of plain text. All offsets count code points from the start of the document's text, and ends are exclusive.
 */
public record Highlight(String text, int start, int end, List<Match> matches) {
    /** An occurrence of a query token. */
    public record Match(int start, int end) {}

    /** Returns the position of a document's code point {@code offset} in {@link #text}, for use with String methods. */
    public int getCharIndex(int offset) {
        return text.offsetByCodePoints(0, offset - start);
    }
}
