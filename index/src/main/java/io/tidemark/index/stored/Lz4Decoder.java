package io.tidemark.index.stored;

import static com.google.common.base.Preconditions.checkArgument;

import org.apache.lucene.util.BitUtil;

/**
 * Reads LZ4 blocks with a preset dictionary, which threads share. Lucene's decoder needs a copy of it in the output array. Every
 * array has {@link #PADDING_BYTES} after its content, so that a short copy has a fixed size. See journal/stored-compression.md.
 */
final class Lz4Decoder {
    static final int PADDING_BYTES = 2 * Long.BYTES;
    static final int MIN_MATCH_BYTES = 4;
    /** A length of this value in a token continues in the following bytes. */
    static final int EXTENDED_LENGTH = 15;

    private Lz4Decoder() {}

    /** Writes at least the block's first {@code minBytes}. {@code output} has room for the whole block. */
    static void decompressBlock(byte[] input, int inputStart, byte[] dictionary, byte[] output, int minBytes) {
        int dictionaryBytes = dictionary.length - PADDING_BYTES;
        int offset = inputStart;
        for (int end = 0; end < minBytes; ) {
            int token = input[offset++];
            int literalCount = (token >>> 4) & EXTENDED_LENGTH;
            if (literalCount < EXTENDED_LENGTH) {
                copyPadded(input, offset, output, end);
            } else {
                do {
                    literalCount += Byte.toUnsignedInt(input[offset]);
                } while (input[offset++] == -1);
                System.arraycopy(input, offset, output, end, literalCount);
            }
            offset += literalCount;
            end += literalCount;
            if (end >= minBytes) {
                return;
            }
            int matchStart = end - Short.toUnsignedInt((short) BitUtil.VH_LE_SHORT.get(input, offset));
            offset += Short.BYTES;
            int matchBytes = MIN_MATCH_BYTES + (token & EXTENDED_LENGTH);
            // All ones for a match in the dictionary. A branch on that would be mispredicted often.
            int dictionaryMask = matchStart >> 31;
            if (matchBytes <= Math.min(PADDING_BYTES, (end & ~dictionaryMask) - matchStart)) {
                copyPadded(
                        matchStart < 0 ? dictionary : output,
                        matchStart + (dictionaryBytes & dictionaryMask),
                        output,
                        end);
            } else {
                if (matchBytes == MIN_MATCH_BYTES + EXTENDED_LENGTH) {
                    do {
                        matchBytes += Byte.toUnsignedInt(input[offset]);
                    } while (input[offset++] == -1);
                }
                copyMatch(dictionary, matchStart, output, end, end + matchBytes);
            }
            end += matchBytes;
        }
    }

    /** Fills {@code output[start, end)}. A negative {@code matchStart} counts from the dictionary's end. */
    private static void copyMatch(byte[] dictionary, int matchStart, byte[] output, int start, int end) {
        checkArgument(matchStart < start, "An LZ4 match has the distance 0");
        int position = start;
        if (matchStart < 0) {
            position += Math.min(end - start, -matchStart);
            System.arraycopy(
                    dictionary, dictionary.length - PADDING_BYTES + matchStart, output, start, position - start);
        }
        // A match that overlaps its own output repeats, so each step can copy twice as much.
        for (int source = Math.max(0, matchStart), count; position < end; position += count) {
            count = Math.min(end - position, position - source);
            System.arraycopy(output, source, output, position, count);
        }
    }

    /** Copies {@link #PADDING_BYTES}. */
    static void copyPadded(byte[] source, int sourceOffset, byte[] destination, int destinationOffset) {
        long low = (long) BitUtil.VH_LE_LONG.get(source, sourceOffset);
        long high = (long) BitUtil.VH_LE_LONG.get(source, sourceOffset + Long.BYTES);
        BitUtil.VH_LE_LONG.set(destination, destinationOffset, low);
        BitUtil.VH_LE_LONG.set(destination, destinationOffset + Long.BYTES, high);
    }
}
