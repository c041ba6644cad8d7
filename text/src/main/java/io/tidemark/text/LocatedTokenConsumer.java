package io.tidemark.text;

/** A {@link TokenConsumer} that also receives each token's range in the original text. */
@FunctionalInterface
public interface LocatedTokenConsumer {
    /**
     * Accepts one token. {@code start} and the exclusive {@code end} count code points of the text before
     * normalization. Neither decreases from one token to the next, and ranges may overlap.
     */
    void acceptToken(byte[] buffer, int offset, int length, int start, int end);
}
