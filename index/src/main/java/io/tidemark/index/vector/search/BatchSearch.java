package io.tidemark.index.vector.search;

import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.PartitionSources.Source;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.vector.search.ScoringTask.Visit;
import io.tidemark.index.vector.store.TableFinder;
import io.tidemark.index.work.TaskRunner;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Runs the queries of a batch. A partition's search alternates between scoring and scanning. In large partitions, the scoring is split over
 * threads by query, and the scanning by rows. A small partition stays on one thread, and so in one cache.
 */
public final class BatchSearch {
    private static final int TASKS_PER_THREAD = 4;

    /** A task that scores fewer rows would not repay waking a thread. */
    private static final int MIN_TASK_ROW_COUNT = 8192;

    private final int minListDocumentCount;
    private final TaskRunner runner;
    private final List<QuerySearch> queries = new ArrayList<>();
    private final Queue<QuerySearch> forks = new ConcurrentLinkedQueue<>();
    /** By the rows of a partition's largest source, which identify the partition at most snapshots. */
    private final Map<Rows, Partition> partitions = new LinkedHashMap<>();

    private record Partition(List<Visit> visits, Map<PartitionView.Scope, PartitionView> views) {
        long estimateCost() {
            long rowCount = 0;
            for (Visit visit : visits) {
                rowCount += visit.partition().estimateCost(visit.query().isExact);
            }
            return rowCount;
        }
    }

    /** @param minListDocumentCount a partition with this many of the collection's live documents uses lists */
    public BatchSearch(int minListDocumentCount, TaskRunner runner) {
        this.minListDocumentCount = minListDocumentCount;
        this.runner = runner;
    }

    public <I extends TableFinder> void addQuery(
            List<PartitionSources<I>> partitionSources, long collectionId, long snapshotTs, VectorRequest request) {
        QuerySearch query = new QuerySearch(request);
        PartitionView.Scope scope = new PartitionView.Scope(
                collectionId, snapshotTs, query.space, Math.max(1, request.getCollectionPartitionCount()));
        for (PartitionSources<I> entry : partitionSources) {
            List<Source<I>> sources = entry.sources();
            if (sources.isEmpty()) {
                continue;
            }
            Partition partition = partitions.computeIfAbsent(
                    sources.getFirst().rows(), _ -> new Partition(new ArrayList<>(), new HashMap<>()));
            PartitionView view = partition.views().get(scope);
            if (view == null || !view.hasSources(sources)) {
                view = new PartitionView(sources, scope, minListDocumentCount);
                partition.views().put(scope, view);
            }
            if (!query.isZero()) {
                partition.visits().add(new Visit(queries.size(), query, view));
            }
        }
        queries.add(query);
    }

    /** Returns the hits of each added query, in order. */
    public List<Hits> searchHits() {
        try {
            searchPartitions();
            return readHits();
        } finally {
            queries.forEach(QuerySearch::releaseGroup);
            forks.forEach(QuerySearch::releaseGroup);
            // A head can replace its table, whose memory is read by address.
            Reference.reachabilityFence(partitions);
        }
    }

    private void searchPartitions() {
        long totalCost = 0;
        for (Partition partition : partitions.values()) {
            totalCost += partition.estimateCost();
        }
        int threadCount = runner.getThreadCount();
        long maxSmallCost = threadCount == 1 ? totalCost : totalCost / threadCount / 2;
        List<Visit> largeVisits = new ArrayList<>();
        Queue<Partition> smallPartitions = new ConcurrentLinkedQueue<>();
        long smallCost = 0;
        for (Partition partition : partitions.values()) {
            long cost = partition.estimateCost();
            if (cost > maxSmallCost) {
                largeVisits.addAll(partition.visits());
            } else {
                smallPartitions.add(partition);
                smallCost += cost;
            }
        }
        List<ScoringTask> largeTasks = largeVisits.isEmpty()
                ? List.of()
                : searchLargePartitions(largeVisits, countTasks(totalCost - smallCost));
        List<ScoringTask> smallTasks = smallPartitions.isEmpty()
                ? List.of()
                : searchSmallPartitions(smallPartitions, Math.min(threadCount, countTasks(smallCost)));
        runDeepSearches(largeTasks);
        runDeepSearches(smallTasks);
    }

    private List<ScoringTask> searchLargePartitions(List<Visit> visits, int taskCount) {
        List<ScoringTask> tasks = createTasks(taskCount);
        for (Visit visit : visits) {
            tasks.get(visit.queryIndex() % taskCount).addVisit(visit);
        }
        findLeadingRows(tasks, runner);
        return tasks;
    }

    /** Each task takes one partition after another. All but the first use forks of the queries. */
    private List<ScoringTask> searchSmallPartitions(Queue<Partition> remaining, int taskCount) {
        List<ScoringTask> tasks = createTasks(taskCount);
        runner.runTasks(taskCount, taskIndex -> {
            ScoringTask task = tasks.get(taskIndex);
            QuerySearch[] taskQueries =
                    taskIndex == 0 ? queries.toArray(QuerySearch[]::new) : new QuerySearch[queries.size()];
            for (Partition partition = remaining.poll(); partition != null; partition = remaining.poll()) {
                for (Visit visit : partition.visits()) {
                    int index = visit.queryIndex();
                    if (taskQueries[index] == null) {
                        taskQueries[index] = visit.query().createFork();
                        forks.add(taskQueries[index]);
                    }
                    task.addVisit(new Visit(index, taskQueries[index], visit.partition()));
                }
                findLeadingRows(List.of(task), TaskRunner.SERIAL);
            }
        });
        return tasks;
    }

    private void runDeepSearches(List<ScoringTask> tasks) {
        List<ScoringTask> required = new ArrayList<>(tasks);
        required.removeIf(task -> !task.needsDeepSearch());
        if (!required.isEmpty()) {
            runner.runTasks(required.size(), index -> required.get(index).runDeepSearches());
        }
    }

    private static List<ScoringTask> createTasks(int taskCount) {
        ScoringTask[] tasks = new ScoringTask[taskCount];
        Arrays.setAll(tasks, _ -> new ScoringTask());
        return List.of(tasks);
    }

    private int countTasks(long rowCount) {
        int threadCount = runner.getThreadCount();
        int maxCount = threadCount == 1 ? 1 : Math.clamp(queries.size(), 1, TASKS_PER_THREAD * threadCount);
        return Math.clamp(rowCount / MIN_TASK_ROW_COUNT, 1, maxCount);
    }

    private static void findLeadingRows(List<ScoringTask> tasks, TaskRunner runner) {
        List<ScoringTask> unfinished = new ArrayList<>(tasks);
        while (!unfinished.isEmpty()) {
            runner.runTasks(unfinished.size(), index -> unfinished.get(index).advanceSearches());
            unfinished.removeIf(ScoringTask::hasAllLeadingRows);
            List<CodeScan> scans = new ArrayList<>();
            unfinished.forEach(task -> scans.addAll(task.getRequiredScans()));
            ScanScheduler.runScans(scans, runner);
        }
    }

    private List<Hits> readHits() {
        Hits[] hits = new Hits[queries.size()];
        long rowCount = 0;
        for (QuerySearch query : queries) {
            rowCount += query.hits.estimateReadCost();
        }
        int taskCount = countTasks(rowCount);
        runner.runTasks(taskCount, task -> {
            for (int index = task; index < hits.length; index += taskCount) {
                hits[index] = queries.get(index).hits.toHits();
            }
        });
        return List.of(hits);
    }
}
