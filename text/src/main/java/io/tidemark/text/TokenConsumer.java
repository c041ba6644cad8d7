package io.tidemark.text;

/** Receives the tokens of one text in order. It must not call {@link Analyzer} or {@link Embedding}. */
@FunctionalInterface
public interface TokenConsumer {
    /**
     * Accepts one token as UTF-8 bytes. All tokens of a text are slices of the same read-only {@code buffer}, and stay
     * valid until the calling thread tokenizes another text.
     */
    void acceptToken(byte[] buffer, int offset, int length);
}
