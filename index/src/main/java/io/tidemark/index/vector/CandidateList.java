package io.tidemark.index.vector;

import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;

import java.util.Arrays;
import java.util.function.IntPredicate;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The rows that a scan found in one source, in scan order, with their levels. */
final class CandidateList {
    private static final VectorSpecies<Byte> BYTES = CodeScanKernel.BYTES;

    int[] rows;
    /** Its length is a multiple of the vector width. */
    byte[] levels;

    int count;

    CandidateList(int expectedCount) {
        rows = new int[(expectedCount / BLOCK_ROW_COUNT + 2) * BLOCK_ROW_COUNT];
        levels = new byte[rows.length];
    }

    /** Appends the slots of the buffer's selection, for the caller to replace with their rows. */
    void addSlots(RowBuffer buffer) {
        BlockMasks selection = buffer.selection;
        int index = count;
        for (long blocks = selection.activeBlocks; blocks != 0; blocks &= blocks - 1) {
            if (index + BLOCK_ROW_COUNT > rows.length) {
                rows = Arrays.copyOf(rows, 2 * rows.length);
                levels = Arrays.copyOf(levels, rows.length);
            }
            int i = Long.numberOfTrailingZeros(blocks);
            int firstSlot = (selection.firstBlock + i) * BLOCK_ROW_COUNT;
            for (long mask = selection.masks[i]; mask != 0; mask &= mask - 1) {
                int lane = Long.numberOfTrailingZeros(mask);
                rows[index] = firstSlot + lane;
                levels[index++] = buffer.getLevel(i * BLOCK_ROW_COUNT + lane);
            }
        }
        count = index;
    }

    /** Lowers the level at {@code index} to at most {@code maximumLevel}, and returns it. */
    byte limitLevel(int index, int maximumLevel) {
        levels[index] = (byte) Math.min(levels[index], maximumLevel);
        return levels[index];
    }

    /** Removes the rows from {@code startIndex} on that fail {@code isKept}, which takes an index and may change its entry. */
    void retainRows(int startIndex, IntPredicate isKept) {
        int keptCount = startIndex;
        for (int i = startIndex; i < count; i++) {
            if (isKept.test(i)) {
                rows[keptCount] = rows[i];
                levels[keptCount++] = levels[i];
            }
        }
        count = keptCount;
    }

    /** Keeps the rows from {@code startIndex} on whose bit is set. The loads have no branch, so their cache misses overlap. */
    void retainMatches(int startIndex, long[] words, int startRow) {
        int keptCount = startIndex;
        for (int start = startIndex; start < count; start += Long.SIZE) {
            long matches = 0;
            for (int i = 0; i < Math.min(Long.SIZE, count - start); i++) {
                int bit = rows[start + i] - startRow;
                matches |= ((words[bit >> 6] >>> bit) & 1) << i;
            }
            for (; matches != 0; matches &= matches - 1) {
                int index = start + Long.numberOfTrailingZeros(matches);
                rows[keptCount] = rows[index];
                levels[keptCount++] = levels[index];
            }
        }
        count = keptCount;
    }

    /**
     * Fills {@code buffer} with the rows whose level is in [minimumLevel, maximumLevel], starting at {@code startIndex}.
     *
     * @return the {@code startIndex} of the next call; at least {@link #count} at the end
     */
    int selectRows(int startIndex, byte minimumLevel, byte maximumLevel, RowBuffer buffer) {
        int rowCount = 0;
        int index = startIndex;
        for (; index < count && rowCount <= RowBuffer.CAPACITY - BYTES.length(); index += BYTES.length()) {
            ByteVector chunk = ByteVector.fromArray(BYTES, levels, index);
            long mask = chunk.compare(VectorOperators.GE, minimumLevel).toLong()
                    & chunk.compare(VectorOperators.LE, maximumLevel).toLong()
                    & (-1L >>> (Long.SIZE - Math.min(BYTES.length(), count - index)));
            for (; mask != 0; mask &= mask - 1) {
                buffer.rows[rowCount++] = rows[index + Long.numberOfTrailingZeros(mask)];
            }
        }
        buffer.count = rowCount;
        return index;
    }
}
