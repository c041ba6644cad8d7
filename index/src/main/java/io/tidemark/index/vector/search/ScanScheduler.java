package io.tidemark.index.vector.search;

import com.google.common.collect.Lists;
import io.tidemark.index.work.TaskRunner;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Joins the scans of each range, assigns their queries to groups, and splits the ranges over threads by rows. */
final class ScanScheduler {
    /** More tasks balance the threads better, but each reports to every query at its end. */
    private static final int TASKS_PER_THREAD = 3;

    /** Blocks times queries. A smaller task would not repay waking a thread. */
    private static final long MIN_TASK_BLOCK_COUNT = 1 << 14;

    private ScanScheduler() {}

    /** No other thread may use the scans' queries meanwhile. */
    static void runScans(List<CodeScan> scans, TaskRunner runner) {
        if (scans.isEmpty()) {
            return;
        }
        Map<SlotRange, List<CodeScan>> scansByRange = new LinkedHashMap<>();
        for (CodeScan scan : scans) {
            scansByRange
                    .computeIfAbsent(scan.source.view().getRange(), _ -> new ArrayList<>())
                    .add(scan);
        }
        int threadCount = runner.getThreadCount();
        long taskBlockCount = threadCount == 1
                ? Long.MAX_VALUE
                : Math.max(MIN_TASK_BLOCK_COUNT, countBlocks(scans) / threadCount / TASKS_PER_THREAD);
        List<ScanTask> tasks = new ArrayList<>();
        scansByRange.forEach((range, rangeScans) -> {
            assignGroups(rangeScans);
            splitRange(range, rangeScans, Math.ceilDiv(countBlocks(rangeScans), taskBlockCount), tasks);
        });
        (countBlocks(scans) > taskBlockCount ? runner : TaskRunner.SERIAL)
                .runTasks(tasks.size(), index -> tasks.get(index).runScans());
    }

    private static long countBlocks(List<CodeScan> scans) {
        long blockCount = 0;
        for (CodeScan scan : scans) {
            blockCount += scan.getBlockCount();
        }
        return blockCount;
    }

    private static void splitRange(SlotRange range, List<CodeScan> scans, long taskCount, List<ScanTask> tasks) {
        int startSlot = range.startSlot();
        for (long remainingCount = taskCount; remainingCount > 1; remainingCount--) {
            int endSlot = (int) (startSlot + (range.endSlot() - startSlot) / remainingCount) & -ScanWindow.SLOT_COUNT;
            if (endSlot > startSlot) {
                tasks.add(new ScanTask(new SlotRange(range.table(), startSlot, endSlot), scans));
                startSlot = endSlot;
            }
        }
        tasks.add(new ScanTask(new SlotRange(range.table(), startSlot, range.endSlot()), scans));
    }

    /** A query keeps its group for all sources and partitions. The scans that can skip the most blocks are left for the last group or none. */
    private static void assignGroups(List<CodeScan> scans) {
        List<CodeScan> unassigned = new ArrayList<>();
        for (CodeScan scan : scans) {
            if (scan.query.group == null) {
                unassigned.add(scan);
            }
        }
        if (!isWorthGrouping(Math.min(unassigned.size(), QueryGroup.MAX_SIZE))) {
            return;
        }
        unassigned.sort(Comparator.comparingInt(CodeScan::getBlockCount)
                .thenComparingDouble(scan -> scan.liveMatchesPerSlot)
                .reversed());
        for (List<CodeScan> members : Lists.partition(unassigned, QueryGroup.MAX_SIZE)) {
            if (isWorthGrouping(members.size())) {
                QueryGroup group =
                        new QueryGroup(members.stream().map(scan -> scan.code).toList());
                for (int lane = 0; lane < members.size(); lane++) {
                    members.get(lane).query.group = group;
                    members.get(lane).query.lane = lane;
                }
            }
        }
    }

    private static boolean isWorthGrouping(int queryCount) {
        return queryCount > QueryGroup.estimateScanCost(queryCount);
    }
}
