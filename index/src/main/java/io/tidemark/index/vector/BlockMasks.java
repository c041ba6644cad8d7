package io.tidemark.index.vector;

/** The blocks of one stripe that remain to be searched, ascending, each with a mask of its rows. One thread reuses it. */
final class BlockMasks {
    static final int CAPACITY = 256;

    final int[] blocks = new int[CAPACITY];
    final long[] masks = new long[CAPACITY];
    int count;

    /** Skips an empty mask without a branch. Requires {@code count < CAPACITY}. */
    void addBlock(int block, long mask) {
        blocks[count] = block;
        masks[count] = mask;
        count += (int) ((mask | -mask) >>> 63);
    }

    /** Adds all rows of the blocks in [firstBlock, endBlock). */
    void addBlocks(int firstBlock, int endBlock) {
        int offset = count - firstBlock;
        for (int block = firstBlock; block < endBlock; block++) {
            blocks[offset + block] = block;
            masks[offset + block] = -1L;
        }
        count = offset + endBlock;
    }

    /** Clears the bits outside [startRow, endRow), given that every block overlaps that range. */
    void restrictToRange(int startRow, int endRow) {
        if (count > 0 && blocks[0] == startRow / Long.SIZE) {
            masks[0] &= -1L << startRow;
        }
        if (count > 0 && blocks[count - 1] == (endRow - 1) / Long.SIZE) {
            masks[count - 1] &= -1L >>> -endRow;
        }
    }

    void removeEmptyBlocks() {
        int keptCount = 0;
        for (int i = 0; i < count; i++) {
            long mask = masks[i];
            blocks[keptCount] = blocks[i];
            masks[keptCount] = mask;
            keptCount += (int) ((mask | -mask) >>> 63);
        }
        count = keptCount;
    }

    int countRows() {
        int rowCount = 0;
        for (int i = 0; i < count; i++) {
            rowCount += Long.bitCount(masks[i]);
        }
        return rowCount;
    }
}
