package io.tidemark.index.io;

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

    /** What {@link Extent#addRetainer} has counted for this read. */
    private Map<Extent, Long> countedMasks = new HashMap<>();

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

    /** Also counts the blocks as retained, until {@link #releaseBlocks}. They must still be loaded. */
    void activateBlocks() {
        if (extents.size() > mergedCount) {
            mergeEntries();
        }
        for (int index = 0; index < extents.size(); index++) {
            Extent extent = extents.get(index);
            extent.activateBlocks(blockMasks[index]);
            long addedBlocks = blockMasks[index] & ~countedMasks.getOrDefault(extent, 0L);
            if (addedBlocks != 0) {
                extent.addRetainer(addedBlocks, 1);
                countedMasks.merge(extent, addedBlocks, (left, right) -> left | right);
            }
        }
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

    void releaseBlocks() {
        if (!countedMasks.isEmpty()) {
            countedMasks.forEach((extent, blocks) -> extent.addRetainer(blocks, -1));
            countedMasks = new HashMap<>();
        }
        clear();
    }

    private void clear() {
        extents.clear();
        mergedCount = 0;
    }
}
