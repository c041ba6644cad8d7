package io.tidemark.benchmarks.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.Lane;
import io.tidemark.benchmarks.partition.NeighborSearch.Neighbor;
import io.tidemark.benchmarks.partition.TrueNeighbors.RecallQuery;
import io.tidemark.benchmarks.workload.Tenant;
import io.tidemark.benchmarks.workload.TextModel;
import io.tidemark.benchmarks.workload.Workload.QueryLine;
import io.tidemark.client.Json;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.text.Embedding;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

class PartitionBenchmarkTest {
    private final PartitionWorkload workload =
            new PartitionWorkload(TextModel.createSynthetic(1), 1, 500, 3, AnalyzerKind.STANDARD, 0);

    @TempDir
    Path directory;

    @Test
    void streamedNeighborsEqualBruteForce() {
        Tenant tenant = workload.createTenant();
        List<byte[]> tickets = IntStream.range(0, 3000)
                .mapToObj(ticket -> embedText(tenant.generateText(ticket)))
                .toList();
        List<byte[]> queries = workload.generateLines(PartitionWorkload.ALL_QUERIES)
                .limit(75)
                .map(line -> embedText(line.query()))
                .toList();
        List<List<Neighbor>> actual = NeighborSearch.findNeighbors(
                tenant,
                IntStream.range(0, queries.size())
                        .mapToObj(i -> new NeighborSearch.Query(queries.get(i), 40L * (i + 1)))
                        .toList());
        for (int i = 0; i < queries.size(); i++) {
            byte[] query = queries.get(i);
            assertThat(actual.get(i))
                    .isEqualTo(IntStream.range(0, 40 * (i + 1))
                            .mapToObj(ticket -> new Neighbor(ticket, computeCosine(query, tickets.get(ticket))))
                            .sorted(Comparator.comparingDouble(Neighbor::score).reversed())
                            .limit(100)
                            .toList());
        }
    }

    @Test
    void countsPlantedNeighborsThatTheReaderOmits() throws IOException {
        QueryLine line = workload.generateLines("public+status").findFirst().orElseThrow();
        // The filter rejects every second planted row.
        RecallQuery query =
                new RecallQuery("half", line, 1500, List.of(Map.of("status", "open"), Map.of("status", "solved")));
        TrueNeighbors truth = new TrueNeighbors(
                List.of(query),
                NeighborSearch.findNeighbors(
                        workload.createTenant(), List.of(new NeighborSearch.Query(query.embedText(), 1500))));
        PartitionBuilder builder = new PartitionBuilder(
                directory.resolve("segments"),
                ReaderProtocol.getLane(Lane.VECTOR).components(),
                workload.getCollection());
        builder.writeSegments(workload.documentCount(), workload.createTicketGenerator());
        try (PartitionIndex index = builder.openPartition(directory.resolve("runs"))) {
            RecallCounts counts =
                    new PlantedRecall(workload, truth, builder, index, new ReaderLoad(1, 8)).measureRecall();
            assertThat(counts.computeRecallByClass(10)).isEqualTo(Map.of("half", 0.5));
            assertThat(counts.computeRecallByClass(100)).isEqualTo(Map.of("half", 0.5));
        }
    }

    @Test
    void lastLineHasCostOfBothLanesAndRecall() {
        StringWriter output = new StringWriter();
        int exitCode = new CommandLine(new PartitionCommand())
                .setOut(new PrintWriter(output, true))
                .execute(
                        "--documents=500",
                        "--partitions=3",
                        "--queries=16",
                        "--class-queries=0",
                        "--recall-queries=1",
                        "--warm-up=0s",
                        "--scratch-directory=" + directory,
                        "--cache-directory=" + directory);
        assertThat(exitCode).isZero();
        JsonNode result =
                Json.MAPPER.readTree(output.toString().lines().toList().getLast());
        assertThat(result.propertyNames()).contains("keyword_core_ms", "vector_core_ms");
        assertThat(result.get("vector_recall").asDouble()).isGreaterThan(0.85);
        assertThat(result.get("vector_recall_at_100").asDouble()).isGreaterThan(0.85);
    }

    private static byte[] embedText(String text) {
        return Embedding.embedText(ByteString.copyFromUtf8(text));
    }

    private static float computeCosine(byte[] left, byte[] right) {
        return (float) (sumProducts(left, right) / Math.sqrt(sumProducts(left, left) * sumProducts(right, right)));
    }

    private static double sumProducts(byte[] left, byte[] right) {
        return IntStream.range(0, left.length).map(i -> left[i] * right[i]).sum();
    }
}
