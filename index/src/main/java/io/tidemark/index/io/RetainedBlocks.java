package io.tidemark.index.io;

import static io.tidemark.index.io.BlockChecksums.BLOCK_BYTES;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.ArrayUtil;

/** The blocks whose addresses one renewable {@link ProtectedRead} may hold. Not thread-safe. */
final class RetainedBlocks {
    private static final int MIN_UNMERGED_ENTRY_COUNT = 4096;

    // Parallel lists, in which an extent can occur repeatedly after the first mergedCount entries.
    private final List<Extent> extents = new ArrayList<>();
    private long[] blockMasks = {};
    private int mergedCount;

    void addBlocks(Extent extent, long blocks) {
        int count = extents.size();
        if (count > 0 && extents.get(count - 1).equals(extent)) {
            blockMasks[count - 1] |= blocks;
            return;
        }
        blockMasks = ArrayUtil.grow(blockMasks, count + 1);
        blockMasks[count] = blocks;
        extents.add(extent);
        if (count > 2 * mergedCount + MIN_UNMERGED_ENTRY_COUNT) {
            mergeEntries();
        }
    }

    /** Returns the size of the blocks in bytes. They must still be loaded. */
    long activateBlocks() {
        if (extents.size() > mergedCount) {
            mergeEntries();
        }
        long blockCount = 0;
        for (int index = 0; index < extents.size(); index++) {
            extents.get(index).activateBlocks(blockMasks[index]);
            blockCount += Long.bitCount(blockMasks[index]);
        }
        return blockCount * BLOCK_BYTES;
    }

    private void mergeEntries() {
        Map<Extent, Long> masksByExtent = new HashMap<>();
        for (int index = 0; index < extents.size(); index++) {
            masksByExtent.merge(extents.get(index), blockMasks[index], (left, right) -> left | right);
        }
        clear();
        masksByExtent.forEach((extent, blocks) -> {
            blockMasks[mergedCount++] = blocks;
            extents.add(extent);
        });
    }

    void clear() {
        extents.clear();
        mergedCount = 0;
    }
}
