package io.tidemark.index.keyword.postings;

import static io.tidemark.index.keyword.postings.Postings.SATURATED_FREQUENCY;

import io.tidemark.index.keyword.term.Buffers;
import java.util.Arrays;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.FixedBitSet;

/**
 * Writes {@link MappedPostings}, one term after another. It sorts a term's postings by scattering them into a bitmap, so they
 * can arrive in any order, and it takes about 2 bytes of heap for each row of the block. Not thread-safe.
 */
public final class PostingsEncoder {
    /**
     * A bitmap takes 2.5 times the bytes of a single list of this density. It is as fast to add, and faster to probe and to
     * count.
     */
    private static final int ROWS_PER_BITMAP_POSTING = 40;

    /** A column takes under twice the bytes of a bitmap and a counted list of this density, and is faster to add and to probe. */
    private static final int ROWS_PER_COLUMN_POSTING = 8;

    private final long[] rowWords;

    /** A bit for each element of {@link #rowWords} that is not 0. */
    private final long[] summary;

    /** By block row, the saturated frequency minus 1. */
    private final byte[] excesses;

    /** The rows of the current range, relative to it. */
    private final char[] rangeRows;

    /** Each is {@code row << 32 | frequency}. */
    private long[] largePostings = {};

    private int largeCount;

    private final BytesRefBuilder countedFrequencies = new BytesRefBuilder();
    private final BytesRefBuilder countedRows = new BytesRefBuilder();
    private final BytesRefBuilder singles = new BytesRefBuilder();

    /** Accepts blocks of up to {@code maxRowCount} rows. */
    public PostingsEncoder(int maxRowCount) {
        rowWords = new long[FixedBitSet.bits2words(maxRowCount)];
        summary = new long[FixedBitSet.bits2words(rowWords.length)];
        excesses = new byte[Long.SIZE * rowWords.length];
        rangeRows = new char[Math.min(maxRowCount, LengthRange.MAX_ROW_COUNT)];
    }

    public void addPosting(int row, int frequency) {
        rowWords[row >>> 6] |= 1L << row;
        summary[row >>> 12] |= 1L << (row >>> 6);
        excesses[row] = (byte) (Math.min(frequency, SATURATED_FREQUENCY) - 1);
        if (frequency >= SATURATED_FREQUENCY) {
            largePostings = Buffers.ensureCapacity(largePostings, largeCount + 1);
            largePostings[largeCount++] = ((long) row << Integer.SIZE) | frequency;
        }
    }

    /**
     * Appends the postings that were added since the last call.
     *
     * @param rangeStarts the first row of each range, and the block's row count
     */
    public void writePostings(int[] rangeStarts, BytesRefBuilder output) {
        countedFrequencies.clear();
        countedRows.clear();
        singles.clear();
        for (int range = 0; range + 1 < rangeStarts.length; range++) {
            appendInt(output, encodeRange(rangeStarts[range], rangeStarts[range + 1] - rangeStarts[range]));
        }
        output.append(countedFrequencies);
        output.append(countedRows);
        output.append(singles);
        if (largeCount > 0) {
            Arrays.sort(largePostings, 0, largeCount);
            appendInt(output, largeCount);
            for (int i = 0; i < largeCount; i++) {
                appendInt(output, (int) (largePostings[i] >>> Integer.SIZE));
                appendInt(output, (int) largePostings[i]);
            }
            largeCount = 0;
        }
    }

    /** Moves the range's postings to the sections, and returns its directory entry. */
    private int encodeRange(int startRow, int rowCount) {
        int wordCount = FixedBitSet.bits2words(rowCount);
        int count = drainRows(startRow >>> 6, (startRow >>> 6) + wordCount);
        if (count == 0) {
            return 0;
        }
        int countedSize = 0;
        int maxExcess = 0;
        for (int i = 0; i < count; i++) {
            int excess = excesses[startRow + rangeRows[i]];
            countedSize += -excess >>> 31;
            maxExcess = Math.max(maxExcess, excess);
        }
        int code = count - countedSize;
        if (countedSize * ROWS_PER_COLUMN_POSTING >= Long.SIZE * wordCount) {
            code = Postings.COLUMN_CODE;
            countedSize = 0;
            drainColumn(startRow, count, Long.SIZE * wordCount);
        } else if (code * ROWS_PER_BITMAP_POSTING >= Long.SIZE * wordCount) {
            code = Postings.BITMAP_CODE;
            appendBitmap(count, Long.BYTES * wordCount);
        } else {
            appendSingleList(startRow, count, code);
        }
        if (countedSize > 0) {
            drainCountedList(startRow, count, countedSize);
        }
        return (countedSize << Postings.DESCRIPTOR_BITS) | (code << Postings.FREQUENCY_BITS) | (maxExcess + 1);
    }

    /** Moves the rows of words [startWord, endWord) to {@link #rangeRows}. The earlier words are already empty. */
    private int drainRows(int startWord, int endWord) {
        int count = 0;
        for (int index = startWord >>> 6; Long.SIZE * index < endWord; index++) {
            long words = summary[index] & (-1L >>> Math.max(0, Long.SIZE * (index + 1) - endWord));
            summary[index] ^= words;
            for (; words != 0; words &= words - 1) {
                int word = Long.SIZE * index + Long.numberOfTrailingZeros(words);
                for (long bits = rowWords[word]; bits != 0; bits &= bits - 1) {
                    rangeRows[count++] = (char) (Long.SIZE * (word - startWord) + Long.numberOfTrailingZeros(bits));
                }
                rowWords[word] = 0;
            }
        }
        return count;
    }

    private void drainColumn(int startRow, int count, int byteCount) {
        int start = reserveBytes(singles, byteCount);
        byte[] bytes = singles.bytes();
        Arrays.fill(bytes, start, start + byteCount, (byte) 0);
        for (int i = 0; i < count; i++) {
            bytes[start + rangeRows[i]] = (byte) (excesses[startRow + rangeRows[i]] + 1);
        }
        Arrays.fill(excesses, startRow, startRow + byteCount, (byte) 0);
    }

    private void appendBitmap(int count, int byteCount) {
        int start = reserveBytes(singles, byteCount);
        byte[] bytes = singles.bytes();
        Arrays.fill(bytes, start, start + byteCount, (byte) 0);
        for (int i = 0; i < count; i++) {
            bytes[start + (rangeRows[i] >>> 3)] |= (byte) (1 << (rangeRows[i] & 7));
        }
    }

    private void appendSingleList(int startRow, int count, int size) {
        int end = reserveBytes(singles, Character.BYTES * size);
        byte[] bytes = singles.bytes();
        for (int i = 0; i < count; i++) {
            BitUtil.VH_LE_SHORT.set(bytes, end, (short) rangeRows[i]);
            end += Character.BYTES * ((excesses[startRow + rangeRows[i]] - 1) >>> 31);
        }
    }

    private void drainCountedList(int startRow, int count, int size) {
        int rowsStart = reserveBytes(countedRows, Character.BYTES * size);
        int frequenciesStart = reserveBytes(countedFrequencies, size);
        byte[] rowBytes = countedRows.bytes();
        byte[] frequencyBytes = countedFrequencies.bytes();
        for (int i = 0, index = 0; i < count; i++) {
            int excess = excesses[startRow + rangeRows[i]];
            excesses[startRow + rangeRows[i]] = 0;
            BitUtil.VH_LE_SHORT.set(rowBytes, rowsStart + Character.BYTES * index, (short) rangeRows[i]);
            frequencyBytes[frequenciesStart + index] = (byte) (excess + 1);
            index += -excess >>> 31;
        }
    }

    /** Extends {@code section} and returns its old length. One further char is writable, for the loops without branches. */
    private static int reserveBytes(BytesRefBuilder section, int byteCount) {
        int start = section.length();
        section.grow(start + byteCount + Character.BYTES);
        section.setLength(start + byteCount);
        return start;
    }

    private static void appendInt(BytesRefBuilder output, int value) {
        int start = reserveBytes(output, Integer.BYTES);
        BitUtil.VH_LE_INT.set(output.bytes(), start, value);
    }
}
