package io.tidemark.index.vector.search;

import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.PartitionSources.Source;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.vector.store.TableFinder;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Runs the queries of a batch one partition at a time. They take turns on each window of a table, so only the first misses the cache. */
public final class BatchSearch {
    private final int minListDocumentCount;
    private final Workspace workspace = Workspace.getForThread();
    private final ScoredLevels scoredRows = new ScoredLevels(0);
    private final List<QuerySearch> queries = new ArrayList<>();
    /** By the rows of a partition's largest source, which identify the partition at most snapshots. */
    private final Map<Rows, List<Visit>> visitsByPartition = new LinkedHashMap<>();

    private record Visit(QuerySearch query, PartitionView partition) {}

    /** @param minListDocumentCount a partition with this many of the collection's live documents uses lists */
    public BatchSearch(int minListDocumentCount) {
        this.minListDocumentCount = minListDocumentCount;
    }

    public <I extends TableFinder> void addQuery(
            List<PartitionSources<I>> partitions, long collectionId, long snapshotTs, VectorRequest request) {
        QuerySearch query = new QuerySearch(request, workspace);
        queries.add(query);
        PartitionView.Scope scope = new PartitionView.Scope(
                collectionId, snapshotTs, query.space, Math.max(1, request.getCollectionPartitionCount()));
        for (PartitionSources<I> partition : partitions) {
            List<Source<I>> sources = partition.sources();
            if (sources.isEmpty()) {
                continue;
            }
            List<Visit> visits =
                    visitsByPartition.computeIfAbsent(sources.getFirst().rows(), _ -> new ArrayList<>());
            boolean isShared = !visits.isEmpty() && visits.getLast().partition().isViewOf(sources, scope);
            visits.add(new Visit(
                    query,
                    isShared ? visits.getLast().partition() : new PartitionView(sources, scope, minListDocumentCount)));
        }
    }

    /** Returns the hits of each added query, in order. */
    public List<Hits> searchHits() {
        try {
            List<DeepSearch> deepSearches = new ArrayList<>();
            for (List<Visit> visits : visitsByPartition.values()) {
                searchPartition(visits, deepSearches);
            }
            // Only the leading hits of all partitions show whether a query needs more.
            for (DeepSearch search : deepSearches) {
                search.searchRows();
            }
            return queries.stream().map(query -> query.hits.toHits()).toList();
        } finally {
            // A head can replace its table, whose memory is read by address.
            Reference.reachabilityFence(visitsByPartition);
        }
    }

    private void searchPartition(List<Visit> visits, List<DeepSearch> deepSearches) {
        List<TableScan> scans = new ArrayList<>();
        List<PartitionSearch> searches = new ArrayList<>();
        for (Visit visit : visits) {
            if (visit.query().isZero()) {
                continue;
            }
            List<SourceMatches> sources = visit.partition().findMatches(visit.query().filter);
            if (!visit.query().candidateIds.isEmpty()) {
                sources.forEach(source -> ExactScan.scoreCandidates(visit.query(), source));
                continue;
            }
            SearchRule rule = visit.partition().rule;
            if (rule.usesLists() && ExactScan.scoreFewMatches(visit.query(), sources, rule.getMaxExactMatchCount())) {
                continue;
            }
            PartitionSearch search = visit.query().isExact || rule.isExact()
                    ? null
                    : new PartitionSearch(visit.query(), rule, sources, scoredRows);
            if (search == null || search.scoresEveryMatch()) {
                sources.forEach(source -> scans.add(new ExactScan(visit.query(), source)));
            } else {
                searches.add(search);
            }
        }
        do {
            List<PartitionSearch> unfinished = new ArrayList<>();
            for (PartitionSearch search : searches) {
                if (search.scoreCandidates()) {
                    search.addDeepSearch(deepSearches);
                } else {
                    scans.addAll(search.startScan());
                    unfinished.add(search);
                }
            }
            TableScan.runScans(scans);
            scans.clear();
            searches = unfinished;
        } while (!searches.isEmpty());
    }
}
