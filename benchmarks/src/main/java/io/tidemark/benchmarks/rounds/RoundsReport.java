package io.tidemark.benchmarks.rounds;

import com.google.common.collect.Maps;
import io.tidemark.broker.search.SearchRequest;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Collects the outcomes of all strategies. Thread-safe. */
final class RoundsReport {
    private static final String ALL_QUERIES = "all";

    private final List<SearchRequest> queries;
    private final Map<Strategy, Totals> totalsByStrategy = new EnumMap<>(Strategy.class);

    private final class Totals {
        final BitSet repeatedQueries = new BitSet();
        final int[] candidateCounts = new int[queries.size()];
        final int[] hitDigests = new int[queries.size()];
        long cpuNanos;

        double computeMeanCandidateCount(BitSet members) {
            return members.stream()
                    .map(query -> candidateCounts[query])
                    .average()
                    .orElseThrow();
        }
    }

    RoundsReport(List<SearchRequest> queries) {
        this.queries = queries;
    }

    synchronized void addBatch(Strategy strategy, int firstQuery, List<BatchSearch.Outcome> outcomes, long cpuNanos) {
        Totals totals = totalsByStrategy.computeIfAbsent(strategy, _ -> new Totals());
        totals.cpuNanos += cpuNanos;
        for (int i = 0; i < outcomes.size(); i++) {
            totals.repeatedQueries.set(firstQuery + i, outcomes.get(i).isRepeated());
            totals.candidateCounts[firstQuery + i] = outcomes.get(i).candidateCount();
            totals.hitDigests[firstQuery + i] = outcomes.get(i).hits().hashCode();
        }
    }

    /** Throws unless all keyword strategies returned the same ids and scores. */
    synchronized void checkKeywordHits() {
        List<Totals> keywordTotals =
                List.copyOf(Maps.filterKeys(totalsByStrategy, strategy -> strategy != Strategy.VECTOR)
                        .values());
        for (Totals totals : keywordTotals) {
            int query = Arrays.mismatch(totals.hitDigests, keywordTotals.getFirst().hitDigests);
            if (query >= 0) {
                throw new IllegalStateException("The strategies returned different hits for " + queries.get(query));
            }
        }
    }

    synchronized void printClasses(PrintWriter output) {
        output.printf("Repeated searches, and candidates a query%n%-12s %8s", "class", "queries");
        totalsByStrategy.keySet().forEach(strategy -> output.printf(" %15s", strategy));
        output.println();
        classifyQueries().forEach((name, members) -> {
            output.printf(Locale.ROOT, "%-12s %8d", name, members.cardinality());
            totalsByStrategy
                    .values()
                    .forEach(totals -> output.printf(
                            Locale.ROOT,
                            " %7.2f%% %6.0f",
                            computePercent(totals.repeatedQueries, members),
                            totals.computeMeanCandidateCount(members)));
            output.println();
        });
    }

    /** {@code second_round_percent} counts the queries that the product repeats in either lane. */
    synchronized Map<String, Double> createSummary() {
        BitSet all = Objects.requireNonNull(classifyQueries().get(ALL_QUERIES));
        BitSet repeated = new BitSet();
        Map<String, Double> summary = new LinkedHashMap<>();
        totalsByStrategy.forEach((strategy, totals) -> {
            summary.put(strategy + "_repeated_percent", computePercent(totals.repeatedQueries, all));
            summary.put(strategy + "_reader_core_ms", totals.cpuNanos / 1e6 / queries.size());
            if (strategy == Strategy.PROBE || strategy == Strategy.CACHED) {
                summary.put(strategy + "_candidates", totals.computeMeanCandidateCount(all));
            }
            if (strategy == Strategy.PROBE || strategy == Strategy.VECTOR) {
                repeated.or(totals.repeatedQueries);
            }
        });
        if (totalsByStrategy.keySet().containsAll(Set.of(Strategy.PROBE, Strategy.VECTOR))) {
            summary.put("second_round_percent", computePercent(repeated, all));
        }
        summary.replaceAll((_, value) -> Math.round(value * 1000) / 1000.0);
        return summary;
    }

    private static double computePercent(BitSet selected, BitSet members) {
        return 100.0 * members.stream().filter(selected::get).count() / members.cardinality();
    }

    private Map<String, BitSet> classifyQueries() {
        Map<String, BitSet> membersByClass = new TreeMap<>();
        for (int index = 0; index < queries.size(); index++) {
            SearchRequest query = queries.get(index);
            for (String name :
                    List.of(ALL_QUERIES, classifyText(query), query.filter() == null ? "unfiltered" : "filtered")) {
                membersByClass.computeIfAbsent(name, _ -> new BitSet()).set(index);
            }
        }
        return membersByClass;
    }

    private static String classifyText(SearchRequest query) {
        if (query.query().toStringUtf8().startsWith("INV-")) {
            return "identifier";
        }
        int termCount = query.terms().size();
        return termCount == 1 ? "1 term" : termCount <= 3 ? "2-3 terms" : termCount <= 8 ? "4-8 terms" : "9+ terms";
    }
}
