package io.tidemark.index.vector.search;

import io.tidemark.index.work.TaskRunner;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** All work of some queries in some partitions, except for the scans that they share with the rest of their batch. */
final class ScoringTask {
    record Visit(int queryIndex, QuerySearch query, PartitionView partition) {}

    private final ScoredLevels scoredRows = new ScoredLevels(0);
    private final List<Visit> visits = new ArrayList<>();
    private final List<PartitionSearch> searches = new ArrayList<>();
    private final List<CodeScan> requiredScans = new ArrayList<>();
    private final List<DeepSearch> deepSearches = new ArrayList<>();

    void addVisit(Visit visit) {
        visits.add(visit);
    }

    boolean hasAllLeadingRows() {
        return visits.isEmpty() && searches.isEmpty();
    }

    /** Returns the scans that must run before the next {@link #advanceSearches}. */
    List<CodeScan> getRequiredScans() {
        return requiredScans;
    }

    void advanceSearches() {
        List<ExactScan> exactScans = new ArrayList<>();
        for (Visit visit : visits) {
            startSearch(visit.query(), visit.partition(), exactScans);
        }
        visits.clear();
        ExactScan.runScans(exactScans);
        requiredScans.clear();
        int unfinishedCount = 0;
        for (int i = 0; i < searches.size(); i++) {
            PartitionSearch search = searches.get(i);
            if (search.scoreCandidates()) {
                search.addDeepSearch(deepSearches);
            } else {
                requiredScans.addAll(search.startScan());
                searches.set(unfinishedCount++, search);
            }
        }
        searches.subList(unfinishedCount, searches.size()).clear();
    }

    private void startSearch(QuerySearch query, PartitionView partition, List<ExactScan> exactScans) {
        List<SourceMatches> sources = partition.findMatches(query.filter);
        if (!query.candidateIds.isEmpty()) {
            sources.forEach(source -> ExactScan.scoreCandidates(query, source));
            return;
        }
        SearchRule rule = partition.rule;
        if (rule.usesLists() && ExactScan.scoreFewMatches(query, sources, rule.getMaxExactMatchCount())) {
            return;
        }
        PartitionSearch search =
                query.isExact || rule.isExact() ? null : new PartitionSearch(query, rule, sources, scoredRows);
        if (search == null || search.scoresEveryMatch()) {
            sources.forEach(source -> exactScans.add(new ExactScan(query, source)));
        } else {
            searches.add(search);
        }
    }

    /** Call it once all partitions' leading rows are found, because only they show whether a query needs more. */
    boolean needsDeepSearch() {
        deepSearches.removeIf(search -> !search.isRequired());
        return !deepSearches.isEmpty();
    }

    /** Searches run together until a query repeats, so that each starts from the hits of its query's earlier partitions. */
    void runDeepSearches() {
        List<CodeScan> scans = new ArrayList<>();
        Set<QuerySearch> startedQueries = new HashSet<>();
        for (DeepSearch search : deepSearches) {
            if (startedQueries.contains(search.query)) {
                ScanScheduler.runScans(scans, TaskRunner.SERIAL);
                scans.clear();
                startedQueries.clear();
            }
            if (search.isRequired()) {
                startedQueries.add(search.query);
                scans.addAll(search.startScan());
            }
        }
        ScanScheduler.runScans(scans, TaskRunner.SERIAL);
    }
}
