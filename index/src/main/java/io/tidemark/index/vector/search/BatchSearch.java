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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs the queries of a batch in <em>stages</em> of one or more partitions. A stage alternates between scoring, which is split over threads
 * by query, and scanning, which is split by rows.
 */
public final class BatchSearch {
    /** With several threads, a stage takes partitions until it has this many visits. One thread keeps each partition in its cache instead. */
    private static final int STAGE_VISIT_COUNT = 1024;

    private static final int TASKS_PER_THREAD = 4;

    /** A task that scores fewer rows would not repay waking a thread. */
    private static final int MIN_TASK_ROW_COUNT = 8192;

    private final int minListDocumentCount;
    private final TaskRunner runner;
    private final List<QuerySearch> queries = new ArrayList<>();
    /** By the rows of a partition's largest source, which identify the partition at most snapshots. */
    private final Map<Rows, Partition> partitions = new LinkedHashMap<>();

    private record Partition(List<Visit> visits, Map<PartitionView.Scope, PartitionView> views) {}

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
            List<List<ScoringTask>> stages = planStages();
            stages.forEach(this::findLeadingRows);
            for (List<ScoringTask> stage : stages) {
                stage.removeIf(task -> !task.needsDeepSearch());
                if (!stage.isEmpty()) {
                    runner.runTasks(stage.size(), index -> stage.get(index).runDeepSearches());
                }
            }
            return readHits();
        } finally {
            for (QuerySearch query : queries) {
                if (query.group != null && query.lane == 0) {
                    query.group.releaseTables();
                }
            }
            // A head can replace its table, whose memory is read by address.
            Reference.reachabilityFence(partitions);
        }
    }

    private List<List<ScoringTask>> planStages() {
        int minVisitCount = runner.getThreadCount() == 1 ? 1 : STAGE_VISIT_COUNT;
        List<List<ScoringTask>> stages = new ArrayList<>();
        List<Visit> visits = new ArrayList<>();
        int remainingCount = partitions.size();
        for (Partition partition : partitions.values()) {
            visits.addAll(partition.visits());
            if (--remainingCount == 0 || visits.size() >= minVisitCount) {
                stages.add(splitByQuery(visits));
                visits.clear();
            }
        }
        return stages;
    }

    private List<ScoringTask> splitByQuery(List<Visit> visits) {
        long rowCount = 0;
        for (Visit visit : visits) {
            rowCount += visit.partition().estimateScoredCount(visit.query().isExact);
        }
        List<ScoringTask> tasks = new ArrayList<>();
        for (int count = countTasks(rowCount); count > 0; count--) {
            tasks.add(new ScoringTask());
        }
        for (Visit visit : visits) {
            tasks.get(visit.queryIndex() % tasks.size()).addVisit(visit);
        }
        return tasks;
    }

    private int countTasks(long rowCount) {
        int threadCount = runner.getThreadCount();
        int maxCount = threadCount == 1 ? 1 : Math.clamp(queries.size(), 1, TASKS_PER_THREAD * threadCount);
        return Math.clamp(rowCount / MIN_TASK_ROW_COUNT, 1, maxCount);
    }

    private void findLeadingRows(List<ScoringTask> stage) {
        List<ScoringTask> unfinished = new ArrayList<>(stage);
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
