package io.tidemark.index.vector.search;

import static io.tidemark.index.vector.kernel.CodeScanKernels.BLOCK_SLOT_COUNT;

import io.tidemark.index.vector.store.VectorTable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One query's pass over a table. */
sealed interface TableScan permits CodeScan, ExactScan {
    /** Scans of equal ranges take turns on each window of blocks, whose size is a power of two up to 64. */
    record Range(VectorTable table, int startSlot, int endSlot, int windowBlockCount) {}

    Range getRange();

    /** Returns a bit for each block that the scan needs, or null for all. */
    long @Nullable [] getSelectedBlocks();

    /** Scans block {@code firstBlock + i} for each bit {@code i} of {@code blocks}. {@code firstBlock} is a multiple of 64, and calls ascend. */
    void scanBlocks(int firstBlock, long blocks);

    static void runScans(List<? extends TableScan> scans) {
        Map<Range, List<TableScan>> groups = new LinkedHashMap<>();
        for (TableScan scan : scans) {
            groups.computeIfAbsent(scan.getRange(), _ -> new ArrayList<>()).add(scan);
        }
        groups.forEach((range, group) -> runGroup(range, group.toArray(TableScan[]::new)));
    }

    private static void runGroup(Range range, TableScan[] scans) {
        long[] @Nullable [] selections = new long[scans.length][];
        for (int i = 0; i < scans.length; i++) {
            selections[i] = scans[i].getSelectedBlocks();
        }
        long[] words = new long[scans.length];
        int[] activeIndexes = new int[scans.length];
        int startBlock = range.startSlot() / BLOCK_SLOT_COUNT;
        int endBlock = Math.ceilDiv(range.endSlot(), BLOCK_SLOT_COUNT);
        for (int firstBlock = startBlock & -Long.SIZE; firstBlock < endBlock; firstBlock += Long.SIZE) {
            for (int i = 0; i < words.length; i++) {
                long[] selection = selections[i];
                words[i] = selection == null ? -1L : selection[firstBlock / Long.SIZE];
            }
            long rangeBlocks = (-1L << Math.max(0, startBlock - firstBlock))
                    & (-1L >>> -Math.min(Long.SIZE, endBlock - firstBlock));
            for (int shift = 0; shift < Long.SIZE; shift += range.windowBlockCount()) {
                long window = rangeBlocks & (-1L >>> -range.windowBlockCount() << shift);
                if (window != 0) {
                    runWindow(scans, words, firstBlock, window, activeIndexes);
                }
            }
        }
    }

    /** Lists the scans that need the window first, because a branch on each would be unpredictable. */
    private static void runWindow(TableScan[] scans, long[] words, int firstBlock, long window, int[] activeIndexes) {
        int activeCount = 0;
        for (int i = 0; i < words.length; i++) {
            activeIndexes[activeCount] = i;
            activeCount += -Long.bitCount(words[i] & window) >>> 31;
        }
        for (int i = 0; i < activeCount; i++) {
            scans[activeIndexes[i]].scanBlocks(firstBlock, words[activeIndexes[i]] & window);
        }
    }
}
