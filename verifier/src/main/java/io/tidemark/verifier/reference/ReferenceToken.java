package io.tidemark.verifier.reference;

import java.util.List;

/**
 * One token of a text.
 *
 * @param term the token as it is indexed
 * @param start with {@code end}, its range in the folded text, in code points for a standard token
 */
record ReferenceToken(Kind kind, String unstemmed, String term, int start, int end) {
    enum Kind {
        WORD,
        CHARACTER,
        VARIANT,
        MINOR_VARIANT,
        CONTRACTION,
        DOCUMENT_VARIANT
    }

    ReferenceToken(Kind kind, String text, int start, int end) {
        this(kind, text, text, start, end);
    }

    static List<String> listPositionalTerms(List<ReferenceToken> tokens) {
        return tokens.stream()
                .filter(token -> !token.isVariant())
                .map(ReferenceToken::term)
                .toList();
    }

    boolean isVariant() {
        return isQueryVariant() || kind == Kind.DOCUMENT_VARIANT;
    }

    boolean isQueryVariant() {
        return kind == Kind.VARIANT || kind == Kind.MINOR_VARIANT || kind == Kind.CONTRACTION;
    }

    boolean overlapsToken(ReferenceToken other) {
        return other.start < end && start < other.end;
    }

    ReferenceToken applyStemmer() {
        return new ReferenceToken(kind, unstemmed, ReferenceStemmer.stemToken(unstemmed), start, end);
    }
}
