package io.tidemark.benchmarks.partition;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The true neighbours that searches found and missed. */
final class RecallCounts {
    private record Outcome(String queryClass, int rank, boolean isFound) {}

    private final List<Outcome> outcomes = new ArrayList<>();

    /** @param rank from 0 */
    void addNeighbor(String queryClass, int rank, boolean isFound) {
        outcomes.add(new Outcome(queryClass, rank, isFound));
    }

    Map<String, Double> computeRecallByClass(int depth) {
        return outcomes.stream()
                .filter(outcome -> outcome.rank() < depth)
                .collect(Collectors.groupingBy(
                        Outcome::queryClass,
                        TreeMap::new,
                        Collectors.averagingInt(outcome -> outcome.isFound() ? 1 : 0)));
    }
}
