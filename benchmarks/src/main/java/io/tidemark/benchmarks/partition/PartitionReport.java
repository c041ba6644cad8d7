package io.tidemark.benchmarks.partition;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tidemark.broker.search.SearchRequest;
import io.tidemark.client.Json;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** Measures CPU time, prints each figure as it arrives, and collects those of the last line. */
final class PartitionReport {
    static final int REPETITION_COUNT = 3;

    private final PrintWriter output;
    private final Map<String, Double> results = new LinkedHashMap<>();
    private final long startNanos = System.nanoTime();

    PartitionReport(PrintWriter output) {
        this.output = output;
    }

    /**
     * Records the median CPU time of the whole process, client included, for each group. No measured query is sent twice: the first
     * quarter of a group's queries is its warm-up, and each other quarter is one measurement.
     *
     * @param warmUp for how long the warm-up is repeated
     */
    void measureCpuTimes(
            String laneName,
            Map<String, List<SearchRequest>> queriesByGroup,
            Duration warmUp,
            Function<List<SearchRequest>, Runnable> callFactory) {
        Map<String, List<List<SearchRequest>>> partsByGroup = Maps.transformValues(
                queriesByGroup, queries -> Lists.partition(queries, queries.size() / (REPETITION_COUNT + 1)));
        List<Runnable> warmUpCalls = partsByGroup.values().stream()
                .map(parts -> callFactory.apply(parts.getFirst()))
                .toList();
        long warmUpEndNanos = System.nanoTime() + warmUp.toNanos();
        do {
            warmUpCalls.reversed().forEach(Runnable::run);
        } while (System.nanoTime() - warmUpEndNanos < 0);
        partsByGroup.forEach((group, parts) -> {
            double[] millis = parts.stream()
                    .skip(1)
                    .mapToDouble(part -> measureCpuMillis(callFactory.apply(part)) / part.size())
                    .sorted()
                    .toArray();
            double median = millis[REPETITION_COUNT / 2];
            output.printf(
                    Locale.ROOT,
                    "%-7s %-21s %7.3f core-ms (%.3f to %.3f)%n",
                    laneName,
                    group,
                    median,
                    millis[0],
                    millis[REPETITION_COUNT - 1]);
            if (group.equals(PartitionWorkload.ALL_QUERIES)) {
                recordResult(laneName + "_core_ms", median);
            } else if (group.equals(PartitionWorkload.PERMISSIONS)) {
                recordResult(laneName + "_permissions_core_ms", median);
            }
        });
    }

    void printRecall(String name, RecallCounts counts) {
        Map<String, Double> at10 = counts.computeRecallByClass(10);
        Map<String, Double> at100 = counts.computeRecallByClass(100);
        at10.forEach((queryClass, recall) -> output.printf(
                Locale.ROOT, "%s %-21s %.3f at 10, %.3f at 100%n", name, queryClass, recall, at100.get(queryClass)));
        if (!at10.isEmpty()) {
            recordResult(name, Collections.min(at10.values()));
            recordResult(name + "_at_100", Collections.min(at100.values()));
        }
    }

    void recordResult(String name, double value) {
        results.put(name, Math.round(value * 10_000) / 10_000.0);
    }

    void printProgress(String message) {
        output.printf(Locale.ROOT, "[%.0f s] %s%n", (System.nanoTime() - startNanos) / 1e9, message);
    }

    void printResults() {
        output.println(Json.MAPPER.writeValueAsString(results));
    }

    private static double measureCpuMillis(Runnable task) {
        long startNanos = readCpuNanos();
        task.run();
        return (readCpuNanos() - startNanos) / 1e6;
    }

    private static long readCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
