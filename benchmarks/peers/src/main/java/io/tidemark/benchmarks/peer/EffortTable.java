package io.tidemark.benchmarks.peer;

import io.tidemark.benchmarks.replay.QueryLabels;
import java.util.Map;
import java.util.Set;

/**
 * How hard a peer searches the vector lane.
 *
 * @param effortsByClass the HNSW candidate count of each query class; an absent class gets the peer's default
 * @param exactFilters the filter fields for which exact search is cheaper than the graph
 */
record EffortTable(Map<String, Integer> effortsByClass, Set<String> exactFilters) {
    static final int DEFAULT_EFFORT = 100;
    static final EffortTable DEFAULT = new EffortTable(Map.of(), Set.of());

    int getEffort(QueryLabels labels) {
        return exactFilters.contains(labels.filterFields())
                ? PeerDatabase.EXACT_EFFORT
                : effortsByClass.getOrDefault(labels.queryClass(), DEFAULT_EFFORT);
    }
}
