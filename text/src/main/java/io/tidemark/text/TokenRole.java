package io.tidemark.text;

/** What a token means in a query and in a phrase. A document indexes the tokens of all roles alike. */
public enum TokenRole {
    /** Scores, is required by match "all", and has a position in a phrase. */
    WORD,
    /** One character of a Chinese, Japanese or Korean run. It is no query term. */
    CHARACTER,
    /** Another spelling of one or more words. It scores, and stands in for those words under match "all". */
    VARIANT,
    /** A variant that only short queries use, because in a sentence it would overweight an ordinary word. */
    MINOR_VARIANT,
    /** A minor variant that joins two different words, such as "id" of "I'd". No phrase matches it. */
    CONTRACTION,
    /** A variant that no query uses, because it is often not a word, and unrelated words can share it. */
    DOCUMENT_VARIANT;

    public boolean isQueryVariant() {
        return this == VARIANT || this == MINOR_VARIANT || this == CONTRACTION;
    }
}
