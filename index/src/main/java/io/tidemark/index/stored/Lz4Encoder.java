package io.tidemark.index.stored;

import static io.tidemark.index.stored.Lz4Decoder.EXTENDED_LENGTH;
import static io.tidemark.index.stored.Lz4Decoder.MIN_MATCH_BYTES;
import static io.tidemark.index.stored.Lz4Decoder.PADDING_BYTES;

import org.apache.lucene.util.BitUtil;

/**
 * Writes LZ4 blocks with one preset dictionary, which it hashes once. Lucene's encoder hashes it for each block. Not thread-safe.
 * See journal/stored-compression.md.
 */
final class Lz4Encoder {
    private static final int HASH_BITS = 13;
    /** Shorter matches save little, and each costs the decoder a sequence. */
    private static final int HASHED_BYTES = 5;
    /** The format ends a block with this many literals. */
    private static final int LAST_LITERAL_COUNT = 5;
    /** The format starts no match within this many bytes of the end. */
    private static final int MATCH_START_MARGIN_BYTES = 12;
    /** After each 2 to this power bytes without a match, the search advances by one more byte. */
    private static final int SKIP_BITS = 6;

    private final int dictionaryBytes;

    // By hash, the low 16 bits of the latest position in the window.
    private final char[] dictionaryPositions = new char[1 << HASH_BITS];
    private final char[] positions = new char[1 << HASH_BITS];

    /** The dictionary is {@code window[0, dictionaryBytes)}. */
    Lz4Encoder(byte[] window, int dictionaryBytes) {
        this.dictionaryBytes = dictionaryBytes;
        for (int position = 0; position + Long.BYTES <= dictionaryBytes; position++) {
            dictionaryPositions[computeHash(readWord(window, position))] = (char) position;
        }
    }

    /** Returns the size of the output array for a block of {@code blockBytes}. */
    static int computeOutputCapacity(int blockBytes) {
        return blockBytes + blockBytes / 255 + 2 * PADDING_BYTES;
    }

    /**
     * Compresses the bytes of {@code window} from the dictionary's end to {@code end}, and returns the size of the result.
     *
     * @param window has {@link Lz4Decoder#PADDING_BYTES} after {@code end}
     */
    int compressBlock(byte[] window, int end, byte[] output) {
        System.arraycopy(dictionaryPositions, 0, positions, 0, positions.length);
        int outputEnd = 0;
        int literalStart = dictionaryBytes;
        for (int position = dictionaryBytes; position <= end - MATCH_START_MARGIN_BYTES; ) {
            long word = readWord(window, position);
            int hash = computeHash(word);
            int distance = (char) (position - positions[hash]);
            positions[hash] = (char) position;
            if ((int) readWord(window, position - distance) != (int) word || distance == 0) {
                position += 1 + ((position - literalStart) >>> SKIP_BITS);
                continue;
            }
            int matchEnd = findMatchEnd(window, position + MIN_MATCH_BYTES, distance, end - LAST_LITERAL_COUNT);
            while (position > Math.max(literalStart, distance)
                    && window[position - 1] == window[position - distance - 1]) {
                position--;
            }
            int excessBytes = matchEnd - position - MIN_MATCH_BYTES;
            outputEnd = writeLiterals(window, literalStart, position - literalStart, excessBytes, output, outputEnd);
            BitUtil.VH_LE_SHORT.set(output, outputEnd, (short) distance);
            outputEnd += Short.BYTES;
            if (excessBytes >= EXTENDED_LENGTH) {
                outputEnd = writeExtendedLength(excessBytes, output, outputEnd);
            }
            position = matchEnd;
            literalStart = matchEnd;
        }
        return writeLiterals(window, literalStart, end - literalStart, 0, output, outputEnd);
    }

    private static int findMatchEnd(byte[] window, int start, int distance, int limit) {
        for (int position = start; position < limit; position += Long.BYTES) {
            long difference = readWord(window, position) ^ readWord(window, position - distance);
            if (difference != 0) {
                return Math.min(limit, position + (Long.numberOfTrailingZeros(difference) >>> 3));
            }
        }
        return limit;
    }

    /** Writes a sequence's token and literals at {@code offset}, and returns their end. */
    private static int writeLiterals(
            byte[] window, int start, int count, int matchExcessBytes, byte[] output, int offset) {
        output[offset] = (byte) ((Math.min(count, EXTENDED_LENGTH) << 4) | Math.min(matchExcessBytes, EXTENDED_LENGTH));
        if (count < EXTENDED_LENGTH) {
            Lz4Decoder.copyPadded(window, start, output, offset + 1);
            return offset + 1 + count;
        }
        int literalOffset = writeExtendedLength(count, output, offset + 1);
        System.arraycopy(window, start, output, literalOffset, count);
        return literalOffset + count;
    }

    private static int writeExtendedLength(int length, byte[] output, int offset) {
        int end = offset;
        for (int remaining = length - EXTENDED_LENGTH; remaining >= 0; remaining -= 255) {
            output[end++] = (byte) Math.min(255, remaining);
        }
        return end;
    }

    private static int computeHash(long word) {
        return (int)
                (((word << (Long.SIZE - Byte.SIZE * HASHED_BYTES)) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - HASH_BITS));
    }

    private static long readWord(byte[] bytes, int offset) {
        return (long) BitUtil.VH_LE_LONG.get(bytes, offset);
    }
}
