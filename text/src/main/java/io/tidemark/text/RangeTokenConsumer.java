package io.tidemark.text;

/** A {@link TokenConsumer} that also receives each token's role and the range of the text that it comes from. */
@FunctionalInterface
public interface RangeTokenConsumer {
    /** Words and characters arrive in text order. A variant arrives after all the words in its range. */
    void acceptToken(TokenRole role, byte[] buffer, int offset, int length, int start, int end);
}
