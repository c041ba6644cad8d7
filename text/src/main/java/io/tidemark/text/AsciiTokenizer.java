package io.tidemark.text;

import org.apache.lucene.util.BitUtil;

/** Finds the runs of letters and digits in ASCII text, without allocation. Eight zero bytes must follow the text. */
final class AsciiTokenizer {
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = LOW_BITS << 7;

    /** A multiplication by this gathers the low bit of each byte in the top byte. */
    private static final long GATHER_MULTIPLIER = 0x0102040810204080L;

    private AsciiTokenizer() {}

    static boolean isAscii(byte[] buffer, int length) {
        long union = 0;
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            union |= (long) BitUtil.VH_LE_LONG.get(buffer, offset);
        }
        return (union & HIGH_BITS) == 0;
    }

    /**
     * Lower-cases {@code buffer} in place. It finds token boundaries in a bit mask of 64 bytes, which avoids a
     * mispredicted branch for each token.
     */
    static void tokenizeText(byte[] buffer, int length, TokenConsumer consumer) {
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
        for (int i = 0; i < blockLength; i += Long.BYTES) {
            long bytes = (long) BitUtil.VH_LE_LONG.get(buffer, blockStart + i);
            long letters = markRange(bytes | (' ' * LOW_BITS), 'a', 'z');
            // As in FoldedCharacter, a backtick becomes an apostrophe.
            long folded = (bytes | (' ' * letters)) ^ (('`' ^ '\'') * markRange(bytes, '`', '`'));
            BitUtil.VH_LE_LONG.set(buffer, blockStart + i, folded);
            tokenBytes |= (((letters | markRange(bytes, '0', '9')) * GATHER_MULTIPLIER) >>> 56) << i;
        }
        return tokenBytes;
    }

    /** Returns 1 in each byte that is within the inclusive range, and 0 in the others. */
    private static long markRange(long asciiBytes, int minimum, int maximum) {
        return (((asciiBytes + (128 - minimum) * LOW_BITS) & ~(asciiBytes + (127 - maximum) * LOW_BITS)) & HIGH_BITS)
                >>> 7;
    }
}
