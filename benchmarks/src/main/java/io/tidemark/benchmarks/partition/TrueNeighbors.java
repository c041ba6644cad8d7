package io.tidemark.benchmarks.partition;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tidemark.benchmarks.partition.NeighborSearch.Neighbor;
import io.tidemark.benchmarks.workload.Tenant;
import io.tidemark.benchmarks.workload.Workload.QueryLine;
import io.tidemark.client.Json;
import io.tidemark.platform.DurableFiles;
import io.tidemark.text.Embedding;
import io.tidemark.verifier.reference.ReferenceFilter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Queries of each class with their exact top 100 in the whole collection.
 *
 * <p>Attributes are independent of the text, so the matches of a filter are distributed like any other tickets of that number. A
 * filtered query therefore searches the first tickets of the collection, as many as its filter selects.
 *
 * @param neighbors parallel to {@code queries}
 */
record TrueNeighbors(List<RecallQuery> queries, List<List<Neighbor>> neighbors) {
    private static final int MAX_ATTRIBUTE_SAMPLE_COUNT = 50_000;

    /** @param matchingAttributes those of up to 100 tickets that the query's filter selects */
    record RecallQuery(
            String queryClass, QueryLine line, long matchCount, List<Map<String, Object>> matchingAttributes) {
        byte[] embedText() {
            return Embedding.embedText(ByteString.copyFromUtf8(line.query()));
        }
    }

    private record CacheFile(List<List<Neighbor>> neighbors) {}

    static TrueNeighbors findNeighbors(PartitionWorkload workload, int queriesPerClass, Path cacheDirectory)
            throws IOException {
        List<RecallQuery> queries = generateQueries(workload, queriesPerClass);
        List<String> keys = queries.stream()
                .map(query -> query.matchCount() + " " + query.line().query())
                .toList();
        Path file = cacheDirectory.resolve("neighbors-" + workload.formatCorpusName() + "-"
                + Hashing.farmHashFingerprint64().hashUnencodedChars(keys.toString()) + ".json");
        if (!Files.exists(file)) {
            List<List<Neighbor>> neighbors = NeighborSearch.findNeighbors(
                    workload.createTenant(),
                    queries.stream()
                            .map(query -> new NeighborSearch.Query(query.embedText(), query.matchCount()))
                            .toList());
            writeAtomically(file, Json.MAPPER.writeValueAsBytes(new CacheFile(neighbors)));
        }
        return new TrueNeighbors(
                queries, Json.MAPPER.readValue(file, CacheFile.class).neighbors());
    }

    /** Concurrent runs may share a cache directory. */
    static void writeAtomically(Path file, byte[] content) throws IOException {
        Path temporaryFile = file.resolveSibling(
                file.getFileName() + "." + ProcessHandle.current().pid());
        DurableFiles.replaceFile(file, Files.write(temporaryFile, content));
    }

    private static List<RecallQuery> generateQueries(PartitionWorkload workload, int queriesPerClass) {
        Tenant tenant = workload.createTenant();
        int sampleCount = Math.min(workload.documentCount(), MAX_ATTRIBUTE_SAMPLE_COUNT);
        List<Map<String, Object>> sample = IntStream.range(0, sampleCount)
                .mapToObj(i -> tenant.generateTicket((long) i * workload.documentCount() / sampleCount, 0)
                        .attributes())
                .toList();
        long ticketCount = (long) workload.documentCount() * workload.partitionCount();
        return PartitionWorkload.QUERY_CLASSES.parallelStream()
                .flatMap(queryClass -> workload.generateLines(queryClass)
                        .limit(queriesPerClass)
                        .map(line -> {
                            List<Map<String, Object>> matches = sample.stream()
                                    .filter(attributes -> ReferenceFilter.matchesFilter(line.filter(), attributes))
                                    .toList();
                            return new RecallQuery(
                                    queryClass,
                                    line,
                                    ticketCount * matches.size() / sampleCount,
                                    matches.stream()
                                            .limit(NeighborSearch.NEIGHBOR_COUNT)
                                            .toList());
                        }))
                .filter(query -> query.matchCount() > 0
                        && !Arrays.equals(query.embedText(), new byte[Embedding.DIMENSION_COUNT]))
                .toList();
    }
}
