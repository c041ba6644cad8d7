package io.tidemark.broker.query;

import com.google.common.primitives.ImmutableIntArray;

/**
 * A part of a document's text. All offsets count code points from the start of that text, and ends are exclusive.
 *
 * @param field the name of the text field; empty in a collection without text fields
 * @param matchOffsets the start and the end of each match; matches are in order and do not overlap
 */
public record Snippet(String field, String text, int start, int end, ImmutableIntArray matchOffsets) {
    Snippet(String text, int start, int end, ImmutableIntArray matchOffsets) {
        this("", text, start, end, matchOffsets);
    }

    public Snippet withField(String name) {
        return new Snippet(name, text, start, end, matchOffsets);
    }
}
