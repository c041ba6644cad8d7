package io.tidemark.client;

/** The most snippets that a hit returns, and their length in code points. */
public record HighlightOptions(int snippetCount, int snippetLength) {
    public static final HighlightOptions DEFAULT = new HighlightOptions(3, 160);
}
