package io.tidemark.index.stored;

/** How a {@link ValueColumn} is written. A read decompresses a block through the end of its value. */
public enum Compression {
    NONE(0, 0),
    TEXT(1024, 8192),
    ATTRIBUTES(1024, 2048);

    /** A block ends with the value that reaches this size. */
    final int blockBytes;

    final int maxDictionaryBytes;

    Compression(int blockBytes, int maxDictionaryBytes) {
        this.blockBytes = blockBytes;
        this.maxDictionaryBytes = maxDictionaryBytes;
    }
}
