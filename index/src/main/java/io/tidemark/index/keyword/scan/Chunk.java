package io.tidemark.index.keyword.scan;

import static io.tidemark.index.keyword.scan.TileKernels.PLANE_SHORTS;
import static io.tidemark.index.keyword.scan.TileKernels.TILE_ROW_COUNT;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;

/** The input and output of {@link TileKernels#markRows} for a few tiles, which stay in the L1 cache. Not thread-safe. */
final class Chunk {
    static final int MAX_ROW_COUNT = Long.SIZE * Long.SIZE;

    /** Ends with 0, because the compiler would unroll a loop with a count. */
    long[] bitmapAddresses = new long[1];
    /** Each is repeated for all shorts of a plane. */
    short[] bitmapWeights = {};
    /** For each tile, the lowest sum of a marked row. */
    final int[] cutoffs = new int[MAX_ROW_COUNT / TILE_ROW_COUNT];

    // The arguments of ColumnKernels.addColumn, and the result of TileKernels.transposeBytes.
    final byte[] columnTable = new byte[ColumnKernels.TABLE_SIZE];
    final byte[] columnSums = new byte[MAX_ROW_COUNT];
    final short[] columnPairs = new short[MAX_ROW_COUNT / 2];
    /** A bitmap. */
    final byte[] markedRows = new byte[MAX_ROW_COUNT / Byte.SIZE];
    /** The caller's mask for each word of {@link #markedRows}. */
    final long[] wordMasks = new long[Long.SIZE];

    private int bitmapCount;

    /** Returns the index of the int that has the sum of {@code row} in consecutive tiles. */
    static int getTileIndex(int row) {
        return ((row & -TILE_ROW_COUNT) >>> 1) | ((row & 7) << 4) | ((row >>> 4) & 15);
    }

    void clearBitmaps() {
        bitmapCount = 0;
        bitmapAddresses[0] = 0;
    }

    void addBitmap(long address, int weight) {
        if (bitmapCount + 2 > bitmapAddresses.length) {
            bitmapAddresses = ArrayUtil.grow(bitmapAddresses, bitmapCount + 2);
            bitmapWeights = ArrayUtil.grow(bitmapWeights, PLANE_SHORTS * bitmapAddresses.length);
        }
        Arrays.fill(bitmapWeights, PLANE_SHORTS * bitmapCount, PLANE_SHORTS * (bitmapCount + 1), (short) weight);
        bitmapAddresses[bitmapCount++] = address;
        bitmapAddresses[bitmapCount] = 0;
    }

    private long getMarkedWord(int word) {
        return (long) BitUtil.VH_LE_LONG.get(markedRows, Long.BYTES * word);
    }

    /** Appends the marked rows of {@code words} that are in their masks to {@code count} candidates. Returns the new count. */
    int listCandidates(int[] tiles, int startRow, long words, int[] candidates, int count) {
        long maskedWords = 0;
        for (long remaining = words; remaining != 0; remaining &= remaining - 1) {
            int word = Long.numberOfTrailingZeros(remaining);
            long bits = wordMasks[word] & getMarkedWord(word);
            wordMasks[word] = bits;
            maskedWords |= ((bits | -bits) >>> 63) << word;
        }
        int newCount = count;
        for (; maskedWords != 0; maskedWords &= maskedWords - 1) {
            int word = Long.numberOfTrailingZeros(maskedWords);
            int unbias = Short.MIN_VALUE + cutoffs[word >>> 2];
            for (long bits = wordMasks[word]; bits != 0; bits &= bits - 1) {
                int row = startRow + Long.SIZE * word + Long.numberOfTrailingZeros(bits);
                int sum = (tiles[getTileIndex(row)] >>> (2 * (row & Byte.SIZE))) + unbias;
                candidates[newCount++] = (sum << Character.SIZE) | row;
            }
        }
        return newCount;
    }
}
