package io.tidemark.text;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AnalyzerKind;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/** Splits text into normalized tokens. ASCII text is handled without allocation and without loading ICU. */
public final class Analyzer {
    private static final int REUSED_BUFFER_BYTES = 4096;
    private static final ThreadLocal<byte[]> BUFFERS = ThreadLocal.withInitial(() -> new byte[REUSED_BUFFER_BYTES]);

    /** Maps an ASCII letter or digit to its lower case, and any other byte to 0. */
    private static final byte[] FOLDED_BYTES = new byte[256];

    static {
        for (int value = 0; value < 128; value++) {
            FOLDED_BYTES[value] = Character.isLetterOrDigit(value) ? (byte) Character.toLowerCase(value) : 0;
        }
    }

    private Analyzer() {}

    /** Passes every standard token of {@code utf8} to {@code consumer}. A malformed byte sequence separates tokens. */
    public static void tokenizeText(ByteString utf8, TokenConsumer consumer) {
        byte[] buffer = copyToBuffer(utf8);
        if (isAscii(buffer, utf8.size())) {
            tokenizeAscii(buffer, utf8.size(), consumer);
        } else {
            UnicodeTokenizer.tokenizeText(utf8.toStringUtf8(), consumer);
        }
    }

    /** Passes every token of {@code utf8} under {@code analyzer} to {@code consumer}. */
    public static void tokenizeText(AnalyzerKind analyzer, ByteString utf8, TokenConsumer consumer) {
        if (analyzer != AnalyzerKind.ENGLISH) {
            tokenizeText(utf8, consumer);
            return;
        }
        EnglishStemmer stemmer = EnglishStemmer.getThreadInstance();
        tokenizeText(
                utf8,
                (buffer, offset, length) ->
                        consumer.acceptToken(buffer, offset, stemmer.stemInPlace(buffer, offset, length)));
    }

    /** Passes every token to {@code consumer} with its range in the original text. Slower than {@code tokenizeText}. */
    public static void locateTokens(AnalyzerKind analyzer, ByteString utf8, LocatedTokenConsumer consumer) {
        LocatedTokenConsumer stemmingConsumer = (buffer, offset, length, start, end) ->
                consumer.acceptToken(buffer, offset, stemInPlace(analyzer, buffer, offset, length), start, end);
        byte[] ascii = copyToBuffer(utf8);
        if (isAscii(ascii, utf8.size())) {
            tokenizeAscii(
                    ascii,
                    utf8.size(),
                    (buffer, offset, length) ->
                            stemmingConsumer.acceptToken(buffer, offset, length, offset, offset + length));
        } else {
            UnicodeTokenLocator.locateTokens(utf8.toStringUtf8(), stemmingConsumer);
        }
    }

    /** Returns the tokens of {@code utf8} in order, with repeats. */
    public static List<ByteString> listTokens(AnalyzerKind analyzer, ByteString utf8) {
        List<ByteString> tokens = new ArrayList<>();
        tokenizeText(
                analyzer, utf8, (buffer, offset, length) -> tokens.add(ByteString.copyFrom(buffer, offset, length)));
        return tokens;
    }

    /** Returns the distinct tokens of {@code utf8} in the order of their first occurrence. */
    public static List<ByteString> listDistinctTokens(AnalyzerKind analyzer, ByteString utf8) {
        return List.copyOf(new LinkedHashSet<>(listTokens(analyzer, utf8)));
    }

    /** Returns the distinct standard tokens of {@code utf8} in the order of their first occurrence. */
    public static List<ByteString> listDistinctTokens(ByteString utf8) {
        return listDistinctTokens(AnalyzerKind.STANDARD, utf8);
    }

    /** Converts a standard token to the token that {@code analyzer} indexes. */
    public static ByteString stemToken(AnalyzerKind analyzer, ByteString standardToken) {
        if (analyzer != AnalyzerKind.ENGLISH) {
            return standardToken;
        }
        byte[] bytes = standardToken.toByteArray();
        return ByteString.copyFrom(bytes, 0, stemInPlace(analyzer, bytes, 0, bytes.length));
    }

    /** Replaces a standard token with the token that {@code analyzer} indexes, and returns its length. */
    static int stemInPlace(AnalyzerKind analyzer, byte[] buffer, int offset, int length) {
        return analyzer == AnalyzerKind.ENGLISH
                ? EnglishStemmer.getThreadInstance().stemInPlace(buffer, offset, length)
                : length;
    }

    private static byte[] copyToBuffer(ByteString utf8) {
        byte[] buffer = utf8.size() <= REUSED_BUFFER_BYTES ? BUFFERS.get() : new byte[utf8.size()];
        utf8.copyTo(buffer, 0);
        return buffer;
    }

    private static boolean isAscii(byte[] buffer, int length) {
        int union = 0;
        for (int i = 0; i < length; i++) {
            union |= buffer[i];
        }
        return union >= 0;
    }

    /** Finds token boundaries in a bit mask of 64 bytes, which avoids a mispredicted branch for each token. */
    private static void tokenizeAscii(byte[] buffer, int length, TokenConsumer consumer) {
        int tokenStart = -1;
        for (int blockStart = 0; blockStart < length; blockStart += Long.SIZE) {
            long tokenBytes = foldBlock(buffer, blockStart, Math.min(Long.SIZE, length - blockStart));
            long boundaries = tokenBytes ^ ((tokenBytes << 1) | (tokenStart < 0 ? 0 : 1));
            for (; boundaries != 0; boundaries &= boundaries - 1) {
                int boundary = blockStart + Long.numberOfTrailingZeros(boundaries);
                if (tokenStart < 0) {
                    tokenStart = boundary;
                } else {
                    consumer.acceptToken(buffer, tokenStart, boundary - tokenStart);
                    tokenStart = -1;
                }
            }
        }
        if (tokenStart >= 0) {
            consumer.acceptToken(buffer, tokenStart, length - tokenStart);
        }
    }

    /** Lower-cases a block in place and returns a mask of its letters and digits. */
    private static long foldBlock(byte[] buffer, int blockStart, int blockLength) {
        long tokenBytes = 0;
        for (int i = 0; i < blockLength; i++) {
            byte folded = FOLDED_BYTES[buffer[blockStart + i] & 0xFF];
            buffer[blockStart + i] = folded;
            tokenBytes |= (long) (-folded >>> 31) << i;
        }
        return tokenBytes;
    }
}
