package io.tidemark.text;

/** Receives the tokens of one text. It must not tokenize or embed another text. */
@FunctionalInterface
public interface TokenConsumer {
    /** Accepts one token as UTF-8 bytes, which are read-only and valid during the call. */
    void acceptToken(byte[] buffer, int offset, int length);
}
