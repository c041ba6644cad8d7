package io.tidemark.benchmarks.relevance;

import io.tidemark.benchmarks.workload.NdjsonReader;
import io.tidemark.client.Document;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Documents, queries and the ids of each query's relevant documents. */
public record DataSet(
        String name, List<Document> documents, List<Query> queries, Map<String, Set<String>> relevantIds) {
    static final int CUTOFF = 10;

    public record Query(String id, String query) {}

    /** Reads the documents, queries and judgments of {@code name}, and keeps the queries that have a judgment. */
    public static DataSet readDataSet(Path directory, String name) throws IOException {
        Map<String, Set<String>> relevantIds = new HashMap<>();
        try (BufferedReader judgments = NdjsonReader.openText(directory.resolve(name + ".judgments.tsv.gz"))) {
            judgments
                    .lines()
                    .skip(1)
                    .filter(line -> !line.isBlank())
                    .map(line -> line.split("\t", -1))
                    .filter(columns -> Integer.parseInt(columns[2].strip()) > 0)
                    .forEach(columns -> relevantIds
                            .computeIfAbsent(columns[0], _ -> new HashSet<>())
                            .add(columns[1]));
        }
        return new DataSet(
                name,
                NdjsonReader.readAllRecords(directory.resolve(name + ".documents.ndjson.gz"), Document.class),
                NdjsonReader.readAllRecords(directory.resolve(name + ".queries.ndjson.gz"), Query.class).stream()
                        .filter(query -> relevantIds.containsKey(query.id()))
                        .toList(),
                relevantIds);
    }

    /** Returns the report rows that {@code query} counts in. The ids of xquad start with a language code. */
    List<String> listGroups(Query query) {
        return name.equals("xquad") ? List.of(name, name + "/" + query.id().substring(0, 2)) : List.of(name);
    }

    /** Returns nDCG@10 with binary gains. A hadoop-bugs query is a report's own summary, so that report is left out. */
    double computeNdcg(Query query, List<String> rankedIds) {
        Set<String> relevant = relevantIds.getOrDefault(query.id(), Set.of());
        List<String> ranking = rankedIds.stream()
                .filter(id -> !(name.equals("hadoop-bugs") && id.equals(query.id())))
                .limit(CUTOFF)
                .toList();
        return sumDiscounts(IntStream.range(0, ranking.size()).filter(index -> relevant.contains(ranking.get(index))))
                / sumDiscounts(IntStream.range(0, Math.min(CUTOFF, relevant.size())));
    }

    private static double sumDiscounts(IntStream indexes) {
        return indexes.mapToDouble(index -> 1 / Math.log(index + 2)).sum();
    }
}
