package io.tidemark.benchmarks.partition;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.tidemark.api.proto.Hits;
import io.tidemark.benchmarks.workload.NdjsonReader;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.broker.search.SearchRequest;
import io.tidemark.client.DenseVector;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Gives each of a partition's queries, with its filter, the learned vector of a real query of the same length class. */
record LearnedQueries(PartitionWorkload workload, ListMultimap<String, DenseVector> vectorsByLength) {
    static LearnedQueries readQueries(PartitionWorkload workload, Workload embedded, LearnedVectors vectors) {
        ListMultimap<String, DenseVector> vectorsByLength = ArrayListMultimap.create();
        try (NdjsonReader<Workload.QueryLine> lines =
                new NdjsonReader<>(embedded.getQueriesFile(), Workload.QueryLine.class)) {
            for (int i = 0; i < vectors.getCount(); i++) {
                vectorsByLength.put(
                        PartitionWorkload.classifyLength(Objects.requireNonNull(lines.readRecord())),
                        vectors.getVector(i));
            }
        }
        return new LearnedQueries(workload, vectorsByLength);
    }

    Stream<SearchRequest> generateQueries(String group) {
        SplittableRandom random = new SplittableRandom(workload.seed() + group.hashCode());
        return workload.generateLines(group).map(line -> {
            List<DenseVector> vectors = vectorsByLength.get(PartitionWorkload.classifyLength(line));
            return workload.parseQuery(line.toRequest().withVector(vectors.get(random.nextInt(vectors.size()))));
        });
    }

    RecallCounts measureRecall(VectorCalls calls, int queriesPerClass) {
        RecallCounts counts = new RecallCounts();
        for (String queryClass : PartitionWorkload.QUERY_CLASSES) {
            List<SearchRequest> queries =
                    generateQueries(queryClass).limit(queriesPerClass).toList();
            List<Hits> expected = calls.searchExactly(queries);
            List<Hits> actual = calls.searchAtFullDepth(queries);
            for (int i = 0; i < queries.size(); i++) {
                for (int rank = 0; rank < expected.get(i).getIdsCount(); rank++) {
                    counts.addNeighbor(
                            queryClass,
                            rank,
                            actual.get(i).getIdsList().contains(expected.get(i).getIds(rank)));
                }
            }
        }
        return counts;
    }
}
