package io.tidemark.text;

import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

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

    /** Passes every token of {@code utf8} to {@code consumer}. A malformed byte sequence separates tokens. */
    public static void tokenizeText(ByteString utf8, TokenConsumer consumer) {
        int length = utf8.size();
        byte[] buffer = length <= REUSED_BUFFER_BYTES ? BUFFERS.get() : new byte[length];
        utf8.copyTo(buffer, 0);
        if (isAscii(buffer, length)) {
            tokenizeAscii(buffer, length, consumer);
        } else {
            UnicodeTokenizer.tokenizeText(utf8.toStringUtf8(), consumer);
        }
    }

    /** Returns the distinct tokens of {@code utf8} in the order of their first occurrence. */
    public static List<ByteString> listDistinctTokens(ByteString utf8) {
        Set<ByteString> tokens = new LinkedHashSet<>();
        tokenizeText(utf8, (buffer, offset, length) -> tokens.add(ByteString.copyFrom(buffer, offset, length)));
        return List.copyOf(tokens);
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
