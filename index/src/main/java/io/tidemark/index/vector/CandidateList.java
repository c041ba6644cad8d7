package io.tidemark.index.vector;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The matches that a scan found in one source, in scan order, with their levels. */
final class CandidateList {
    private static final VectorSpecies<Byte> BYTES = CodeScanKernel.BYTES;

    private int[] rows = new int[BYTES.length()];
    /** Its length is a multiple of the vector width. */
    private byte[] levels = new byte[BYTES.length()];

    private int count;

    int getCount() {
        return count;
    }

    void addRow(int row, byte level) {
        if (count == rows.length) {
            rows = Arrays.copyOf(rows, 4 * count);
            levels = Arrays.copyOf(levels, 4 * count);
        }
        rows[count] = row;
        levels[count++] = level;
    }

    void removeRowsBelow(int minimumLevel) {
        int keptCount = 0;
        for (int i = 0; i < count; i++) {
            if (levels[i] >= minimumLevel) {
                rows[keptCount] = rows[i];
                levels[keptCount++] = levels[i];
            }
        }
        count = keptCount;
    }

    /**
     * Fills {@code buffer} with the rows whose level is in [minimumLevel, maximumLevel], starting at {@code startIndex}.
     *
     * @return the {@code startIndex} of the next call; at least {@link #getCount()} at the end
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
