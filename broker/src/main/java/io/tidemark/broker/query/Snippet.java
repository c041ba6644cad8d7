package io.tidemark.broker.query;

import com.google.common.primitives.ImmutableIntArray;

/**
 * A part of a document's text. All offsets count code points from the start of the document, and ends are exclusive.
 *
 * @param matchOffsets the start and the end of each match; matches are in order and do not overlap
 */
public record Snippet(String text, int start, int end, ImmutableIntArray matchOffsets) {}
