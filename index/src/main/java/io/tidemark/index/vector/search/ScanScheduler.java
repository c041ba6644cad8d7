package io.tidemark.index.vector.search;

import static io.tidemark.index.vector.kernel.QueryLaneKernels.VECTOR_LANE_COUNT;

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

    private record RatedScan(CodeScan scan, double costShare) {}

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

    /** Forms groups of the most expensive scans while that saves time. A query keeps its group for all sources and partitions. */
    private static void assignGroups(List<CodeScan> scans) {
        if (scans.size() <= QueryGroup.estimateScanCost(VECTOR_LANE_COUNT)) {
            return;
        }
        List<RatedScan> remaining = new ArrayList<>();
        for (CodeScan scan : scans) {
            if (scan.query.group == null) {
                remaining.add(new RatedScan(scan, scan.estimateCostShare()));
            }
        }
        remaining.sort(Comparator.comparingDouble(RatedScan::costShare).reversed());
        while (true) {
            int laneCount =
                    estimateSaving(remaining, QueryGroup.MAX_SIZE) > estimateSaving(remaining, VECTOR_LANE_COUNT)
                            ? QueryGroup.MAX_SIZE
                            : VECTOR_LANE_COUNT;
            if (estimateSaving(remaining, laneCount) <= 0) {
                return;
            }
            List<RatedScan> members = remaining.subList(0, Math.min(laneCount, remaining.size()));
            QueryGroup group = new QueryGroup(
                    members.stream().map(member -> member.scan().code).toList());
            for (int lane = 0; lane < members.size(); lane++) {
                QuerySearch query = members.get(lane).scan().query;
                query.group = group;
                query.lane = lane;
            }
            members.clear();
        }
    }

    private static double estimateSaving(List<RatedScan> scans, int laneCount) {
        double separateCost = 0;
        for (int i = 0; i < Math.min(laneCount, scans.size()); i++) {
            separateCost += scans.get(i).costShare();
        }
        return separateCost - QueryGroup.estimateScanCost(laneCount);
    }
}
