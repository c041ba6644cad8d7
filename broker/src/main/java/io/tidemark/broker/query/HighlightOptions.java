package io.tidemark.broker.query;

/** The most snippets of one hit, and the most code points of one snippet. */
public record HighlightOptions(int snippetCount, int snippetLength) {
    public static final HighlightOptions DEFAULT = new HighlightOptions(3, 160);
}
