package io.tidemark.broker.json;

/** Converts a parser's ascending UTF-16 offsets to indexes in the well-formed UTF-8 that it reads. */
final class Utf8Offsets {
    private final byte[] bytes;
    private int byteIndex;
    private long charOffset;

    /** @param start the index in {@code bytes} at which the parser starts */
    Utf8Offsets(byte[] bytes, int start) {
        this.bytes = bytes;
        byteIndex = start;
    }

    int findByteIndex(long targetCharOffset) {
        while (charOffset < targetCharOffset && byteIndex < bytes.length) {
            // A sequence has as many bytes as its first byte has leading ones.
            int byteCount = bytes[byteIndex] >= 0 ? 1 : Integer.numberOfLeadingZeros(~bytes[byteIndex] << 24);
            byteIndex += byteCount;
            charOffset += byteCount == 4 ? 2 : 1;
        }
        return byteIndex;
    }
}
