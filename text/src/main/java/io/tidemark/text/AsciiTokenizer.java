package io.tidemark.text;

/** Finds the runs of letters and digits in ASCII text, without allocation. */
final class AsciiTokenizer {
    /** Maps an ASCII character to its lower case, with the sign bit set if it is a letter or a digit. */
    private static final byte[] FOLDED_BYTES = new byte[256];

    static {
        for (int value = 0; value < 128; value++) {
            FOLDED_BYTES[value] = (byte) (Character.toLowerCase(value) | (Character.isLetterOrDigit(value) ? 0x80 : 0));
        }
        // As in FoldedCharacter.
        FOLDED_BYTES['`'] = '\'';
    }

    private AsciiTokenizer() {}

    static boolean isAscii(byte[] buffer, int length) {
        int union = 0;
        for (int i = 0; i < length; i++) {
            union |= buffer[i];
        }
        return union >= 0;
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
        for (int i = 0; i < blockLength; i++) {
            int folded = FOLDED_BYTES[buffer[blockStart + i] & 0xFF];
            buffer[blockStart + i] = (byte) (folded & 0x7F);
            tokenBytes |= (long) (folded >>> 31) << i;
        }
        return tokenBytes;
    }
}
