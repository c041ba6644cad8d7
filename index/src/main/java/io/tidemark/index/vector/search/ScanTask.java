package io.tidemark.index.vector.search;

import io.tidemark.index.io.ProtectedRead;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Runs scans over one range on one thread. They take turns on each window, so only the first misses the cache. */
record ScanTask(SlotRange range, List<CodeScan> scans) {
    /** An embedding's codes for half a window stay in the level 1 cache. */
    private static final long LOW_BLOCKS = 0xFFFF_FFFFL;

    void runScans() {
        Workspace workspace = Workspace.getForThread();
        ScanWindow window = new ScanWindow(range);
        ScanCursor[] cursors = new ScanCursor[scans.size()];
        for (int i = 0; i < cursors.length; i++) {
            cursors[i] = new ScanCursor(scans.get(i), window, workspace.getCursorBuffers(i));
        }
        Map<QueryGroup, ScanCursor[]> groups = groupCursors(cursors);
        int[] activeIndexes = new int[cursors.length];
        while (window.moveToNext()) {
            long blocks = 0;
            for (ScanCursor cursor : cursors) {
                blocks |= cursor.enterWindow(window);
            }
            try (var _ = ProtectedRead.beginRead()) {
                range.table().loadCodes(window.getFirstBlock(), blocks);
                window.prefetchCodes(blocks);
                groups.forEach((group, members) -> workspace.groupScanner.collectCandidates(window, group, members));
                scanSeparately(workspace.scanner, window, cursors, LOW_BLOCKS, activeIndexes);
                scanSeparately(workspace.scanner, window, cursors, ~LOW_BLOCKS, activeIndexes);
            }
        }
        for (ScanCursor cursor : cursors) {
            cursor.reportCandidates();
        }
    }

    private static Map<QueryGroup, ScanCursor[]> groupCursors(ScanCursor[] cursors) {
        Map<QueryGroup, List<ScanCursor>> lists = new LinkedHashMap<>();
        for (ScanCursor cursor : cursors) {
            QueryGroup group = cursor.scan.query.group;
            if (group != null) {
                lists.computeIfAbsent(group, _ -> new ArrayList<>(group.laneCount))
                        .add(cursor);
            }
        }
        Map<QueryGroup, ScanCursor[]> groups = new LinkedHashMap<>();
        lists.forEach((group, members) -> groups.put(group, members.toArray(ScanCursor[]::new)));
        return groups;
    }

    /** Lists the cursors that need one of {@code blocks} first, because a branch on each would be unpredictable. */
    private static void scanSeparately(
            LevelScanner scanner, ScanWindow window, ScanCursor[] cursors, long blocks, int[] activeIndexes) {
        int activeCount = 0;
        for (int i = 0; i < cursors.length; i++) {
            activeIndexes[activeCount] = i;
            activeCount += -Long.bitCount(cursors[i].pendingBlocks & blocks) >>> 31;
        }
        for (int i = 0; i < activeCount; i++) {
            ScanCursor cursor = cursors[activeIndexes[i]];
            scanner.collectCandidates(
                    window,
                    cursor.pendingBlocks & blocks,
                    cursor.slotMasks,
                    cursor.isSparse(),
                    cursor.code,
                    cursor.getMinimumSum(),
                    cursor.candidates);
        }
    }
}
