package io.tidemark.index.stored;

/**
 * Divides a value into symbols of at most {@value SymbolTable#MAX_SYMBOL_BYTES} bytes that are likely to repeat. Decoding only
 * concatenates symbols, so these rules affect the size of a file but are not part of its format.
 */
public enum SymbolSplitter {
    /** A word with the separator before it. */
    TEXT,
    /** In a serialized {@code Attributes} message: a name with its framing, or a word of a value. */
    ATTRIBUTES;

    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = LOW_BITS << 7;

    /** The first UTF-8 byte of the Indic scripts and Thai. Chinese, Japanese and Korean have higher ones. */
    private static final int FIRST_THREE_BYTE_LEAD = 0xE0;

    /** The Protobuf tag of an entry, a name, a string and a list element. */
    private static final int FIELD_TAG = 0x0A;

    /** Returns the length of the first symbol of the 16 bytes in the little-endian words {@code low} and {@code high}. */
    int measureSymbol(long low, long high) {
        if (this == ATTRIBUTES) {
            // The first four bytes of an entry are two tags and two lengths.
            return findFirstMark(markFieldStarts(low) & (-1L << Integer.SIZE), markFieldStarts(high));
        }
        int firstByte = (int) low & 0xFF;
        if (firstByte >= FIRST_THREE_BYTE_LEAD) {
            // Scripts without spaces: two letters of an alphabet, or one ideograph.
            return firstByte == FIRST_THREE_BYTE_LEAD ? 6 : 3;
        }
        return findFirstMark(markSeparators(low) & (-1L << Byte.SIZE), markSeparators(high));
    }

    private static int findFirstMark(long lowMarks, long highMarks) {
        int lowCount = Long.numberOfTrailingZeros(lowMarks) >>> 3;
        int highCount = Long.numberOfTrailingZeros(highMarks | Long.MIN_VALUE) >>> 3;
        return lowCount + (highCount & -(lowCount >>> 3));
    }

    /** Sets the high bit of each ASCII byte below {@code @} that is not a digit. */
    private static long markSeparators(long bytes) {
        return markBelow(bytes, '0') | markRange(bytes, ':', '?');
    }

    private static long markFieldStarts(long bytes) {
        return markRange(bytes, FIELD_TAG, FIELD_TAG) | markRange(bytes, ' ', ' ');
    }

    private static long markRange(long bytes, int minimum, int maximum) {
        return markBelow(bytes, maximum + 1) & ~markBelow(bytes, minimum);
    }

    private static long markBelow(long bytes, int limit) {
        return ~(bytes | ((bytes | HIGH_BITS) - limit * LOW_BITS)) & HIGH_BITS;
    }
}
