package io.tidemark.benchmarks.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.SearchMode;
import io.tidemark.verifier.reference.ReferenceTokenizer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkloadGeneratorTest {
    @TempDir
    Path directory;

    @Test
    void seedDeterminesEveryByte() throws IOException {
        Workload first = generateWorkload("first", 1);
        Workload repeated = generateWorkload("repeated", 1);
        assertThat(first.getLoadFile()).hasSameBinaryContentAs(repeated.getLoadFile());
        assertThat(first.getWritesFile()).hasSameBinaryContentAs(repeated.getWritesFile());
        assertThat(first.getQueriesFile()).hasSameBinaryContentAs(repeated.getQueriesFile());
        assertThat(Files.mismatch(
                        first.getLoadFile(), generateWorkload("other", 2).getLoadFile()))
                .isNotNegative();
    }

    @Test
    void matchesRequestedSizes() throws IOException {
        Workload workload = generateWorkload("workload", 1);
        List<Workload.LoadLine> documents =
                NdjsonReader.readAllRecords(workload.getLoadFile(), Workload.LoadLine.class);
        assertThat(documents).hasSize(3000);
        assertThat(documents.stream()
                        .collect(Collectors.groupingBy(Workload.LoadLine::collection, Collectors.counting())))
                .isEqualTo(workload.readCollections().stream()
                        .collect(Collectors.toMap(
                                Workload.CollectionLine::collection, Workload.CollectionLine::expectedDocumentCount)));
        assertThat(documents.stream()
                        .mapToInt(line ->
                                ReferenceTokenizer.tokenizeText(line.text()).size())
                        .average()
                        .orElseThrow())
                .isBetween(45.0, 55.0);
        List<Workload.WriteLine> writes =
                NdjsonReader.readAllRecords(workload.getWritesFile(), Workload.WriteLine.class);
        assertThat(writes.stream().mapToInt(write -> write.listIds().size()).sum())
                .isBetween(1000, 1001);
        assertThat(writes).allSatisfy(write -> assertThat(write.listIds()).doesNotHaveDuplicates());
        assertThat(NdjsonReader.readAllRecords(workload.getQueriesFile(), Workload.QueryLine.class))
                .hasSize(500);
    }

    @Test
    void readsMinimalLinesAndNamesInvalidOnes() throws IOException {
        Path file = Files.writeString(
                directory.resolve("queries.ndjson"), "\uFEFF{\"collection\":\"c\",\"query\":\"q\"}\r\n\n{");
        try (NdjsonReader<Workload.QueryLine> reader = new NdjsonReader<>(file, Workload.QueryLine.class)) {
            assertThat(reader.readRecord())
                    .isEqualTo(new Workload.QueryLine("c", SearchMode.HYBRID, "q", null, 10, 1, 0));
            assertThatThrownBy(reader::readRecord).hasMessageContaining("line 3");
        }
    }

    private Workload generateWorkload(String name, long seed) throws IOException {
        Workload workload = new Workload(directory.resolve(name));
        new WorkloadGenerator(seed, 3000, 50, 500, 2).writeWorkload(workload);
        return workload;
    }
}
