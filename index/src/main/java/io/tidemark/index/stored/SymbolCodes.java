package io.tidemark.index.stored;

/**
 * The codes of a dictionary's symbols, which are numbered by descending frequency. A first byte below 16 is the length of a
 * literal symbol that follows. One below 128 is a whole code, one below 252 has one more byte, and the others have two.
 */
final class SymbolCodes {
    static final int FIRST_CODE = 16;
    private static final int FIRST_TWO_BYTE_CODE = 128;
    private static final int FIRST_THREE_BYTE_CODE = 252;
    private static final int ONE_BYTE_END = FIRST_TWO_BYTE_CODE - FIRST_CODE;
    private static final int TWO_BYTE_END = ONE_BYTE_END + ((FIRST_THREE_BYTE_CODE - FIRST_TWO_BYTE_CODE) << 8);
    static final int MAX_SYMBOL_COUNT = TWO_BYTE_END + ((256 - FIRST_THREE_BYTE_CODE) << 16);

    /** By first byte, the lowest symbol index. */
    private static final int[] FIRST_INDEXES = new int[256];

    static {
        for (int firstByte = FIRST_CODE; firstByte < 255; firstByte++) {
            FIRST_INDEXES[firstByte + 1] = FIRST_INDEXES[firstByte] + (1 << (Byte.SIZE * (getLength(firstByte) - 1)));
        }
    }

    private SymbolCodes() {}

    /** Returns the code's bytes in little-endian order. */
    static int encodeIndex(int index) {
        if (index < ONE_BYTE_END) {
            return FIRST_CODE + index;
        }
        if (index < TWO_BYTE_END) {
            int distance = index - ONE_BYTE_END;
            return (FIRST_TWO_BYTE_CODE + (distance >> 8)) | ((distance & 0xFF) << 8);
        }
        int distance = index - TWO_BYTE_END;
        return (FIRST_THREE_BYTE_CODE + (distance >> 16)) | ((distance & 0xFFFF) << 8);
    }

    /** Has no branch, because the lengths of consecutive codes are unpredictable. Ignores bytes after the first. */
    static int getLength(int code) {
        int firstByte = code & 0xFF;
        return 1 + ((firstByte + 256 - FIRST_TWO_BYTE_CODE) >> 8) + ((firstByte + 256 - FIRST_THREE_BYTE_CODE) >> 8);
    }

    /** Ignores bytes after the code. */
    static int decodeIndex(int code) {
        return FIRST_INDEXES[code & 0xFF] + ((code & ~(-1 << (Byte.SIZE * getLength(code)))) >>> 8);
    }
}
