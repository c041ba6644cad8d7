package io.tidemark.benchmarks.peer;

import io.tidemark.benchmarks.goodput.Gate;
import io.tidemark.benchmarks.goodput.ReferenceMirror;
import io.tidemark.benchmarks.goodput.TrialReport.Recall;
import io.tidemark.benchmarks.replay.BoundedExecutor;
import io.tidemark.benchmarks.replay.QueryLabels;
import io.tidemark.benchmarks.workload.NdjsonReader;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.Hit;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Finds the least vector search effort at which a freshly loaded peer meets the recall gate in each query class. */
record EffortCalibrator(PeerEngine engine, int maxEffort, PrintWriter output) {
    private static final int SAMPLES_PER_CLASS = 200;
    private static final int TIMING_SAMPLES_PER_FILTER = 24;
    private static final int PARALLELISM = 6;
    private static final double RESOLUTION = 1.1;

    private record Sample(Workload.QueryLine query, QueryLabels labels, List<Hit> exactHits) {}

    private record Measurement(Recall recall, double meanMs) {}

    EffortTable calibrateEfforts(Workload workload, ReferenceMirror mirror) {
        List<Sample> samples = collectSamples(workload, mirror);
        Map<String, Integer> efforts = new TreeMap<>();
        Map<String, List<Sample>> samplesByClass = groupSamples(samples, QueryLabels::queryClass);
        samplesByClass.forEach((name, group) -> efforts.put(name, findEffort(name, group, Set.of())));
        Set<String> exactFilters = findExactFilters(samples, new EffortTable(efforts, Set.of()));
        // Exact answers raise their class's mean recall, so its other queries need less effort.
        samplesByClass.forEach((name, group) -> {
            if (group.stream()
                    .anyMatch(sample -> exactFilters.contains(sample.labels().filterFields()))) {
                efforts.put(name, findEffort(name, group, exactFilters));
            }
        });
        return new EffortTable(efforts, exactFilters);
    }

    private static List<Sample> collectSamples(Workload workload, ReferenceMirror mirror) {
        Map<String, List<Workload.QueryLine>> queriesByClass = new TreeMap<>();
        NdjsonReader.forEachRecord(workload.getQueriesFile(), Workload.QueryLine.class, query -> {
            List<Workload.QueryLine> queries =
                    queriesByClass.computeIfAbsent(labelQuery(query).queryClass(), _ -> new ArrayList<>());
            if (query.mode() != SearchMode.KEYWORD && queries.size() < SAMPLES_PER_CLASS) {
                queries.add(query);
            }
        });
        return queriesByClass.values().stream().flatMap(List::stream).toList().parallelStream()
                .map(query -> {
                    SearchRequest request = query.toRequest(SearchMode.VECTOR);
                    List<Hit> exactHits = mirror.getCollection(query.collection())
                            .search(request, PeerSystem.LOAD_TS)
                            .listHits(100);
                    return new Sample(query, labelQuery(query), exactHits);
                })
                .toList();
    }

    private static QueryLabels labelQuery(Workload.QueryLine query) {
        return QueryLabels.of(query.collection(), query.toRequest(), 0);
    }

    private static Map<String, List<Sample>> groupSamples(List<Sample> samples, Function<QueryLabels, String> key) {
        return samples.stream()
                .collect(
                        Collectors.groupingBy(sample -> key.apply(sample.labels()), TreeMap::new, Collectors.toList()));
    }

    /** Bisects geometrically. Falls back to exact search if the graph cannot reach the gate. */
    private int findEffort(String queryClass, List<Sample> samples, Set<String> exactFilters) {
        int passedEffort = PeerDatabase.EXACT_EFFORT;
        double lower = EffortTable.DEFAULT_EFFORT / RESOLUTION;
        double upper = maxEffort * RESOLUTION;
        while (upper > lower * RESOLUTION) {
            int effort = Math.clamp(Math.round(Math.sqrt(lower * upper)), EffortTable.DEFAULT_EFFORT, maxEffort);
            EffortTable table = new EffortTable(Map.of(queryClass, effort), exactFilters);
            if (Gate.isRecallSufficient(measureSamples(queryClass + " effort " + effort, samples, table)
                    .recall())) {
                passedEffort = effort;
                upper = Math.sqrt(lower * upper);
            } else {
                lower = Math.sqrt(lower * upper);
            }
        }
        return passedEffort;
    }

    private Set<String> findExactFilters(List<Sample> samples, EffortTable graphEfforts) {
        Set<String> exactFilters = new TreeSet<>();
        groupSamples(samples, QueryLabels::filterFields).forEach((fields, group) -> {
            int stride = Math.ceilDiv(group.size(), TIMING_SAMPLES_PER_FILTER);
            List<Sample> subset = new ArrayList<>();
            for (int index = 0; index < group.size(); index += stride) {
                subset.add(group.get(index));
            }
            Measurement graph = measureSamples("filter " + fields + " graph", subset, graphEfforts);
            Measurement exact =
                    measureSamples("filter " + fields + " exact", subset, new EffortTable(Map.of(), Set.of(fields)));
            if (exact.meanMs() < graph.meanMs()) {
                exactFilters.add(fields);
            }
        });
        return exactFilters;
    }

    private Measurement measureSamples(String description, List<Sample> samples, EffortTable efforts) {
        Queue<Measurement> results = new ConcurrentLinkedQueue<>();
        try (BoundedExecutor executor = new BoundedExecutor(PARALLELISM)) {
            samples.forEach(sample -> executor.submitTask(() -> results.add(measureSample(sample, efforts))));
        }
        Recall recall = results.stream()
                .map(Measurement::recall)
                .reduce(Recall::combineWith)
                .orElseThrow();
        double meanMs = results.stream().mapToDouble(Measurement::meanMs).sum() / results.size();
        output.println(String.format(
                Locale.ROOT, "  %-48s recall %.3f, %.3f; %.1f ms", description, recall.at10(), recall.at100(), meanMs));
        return new Measurement(recall, meanMs);
    }

    private Measurement measureSample(Sample sample, EffortTable efforts) {
        long startNanos = System.nanoTime();
        List<Hit> hits = engine.searchVectorLane(
                sample.query().collection(), sample.query().toRequest(), efforts.getEffort(sample.labels()));
        double elapsedMs = (System.nanoTime() - startNanos) / 1e6;
        return new Measurement(Recall.computeWithTies(sample.exactHits(), hits), elapsedMs);
    }
}
