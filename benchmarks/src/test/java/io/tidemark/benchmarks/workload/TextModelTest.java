package io.tidemark.benchmarks.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.protobuf.ByteString;
import io.tidemark.client.Document;
import io.tidemark.client.Json;
import io.tidemark.text.Embedding;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TextModelTest {
    private static final String QUERY = "Where is my replacement card?";
    private static final List<Document> SOURCES = IntStream.range(0, 400)
            .mapToObj(index -> new Document(
                    "source-" + index,
                    IntStream.rangeClosed(0, index % 7)
                            .mapToObj(sentence -> (index % 2 == 0
                                            ? "Order %1$d has not arrived at café %1$d."
                                            : "Заказ %1$d ещё не доставлен 手机壳 %1$d.")
                                    .replace("%1$d", Integer.toString(10 * index + sentence)))
                            .collect(Collectors.joining(" ")),
                    Map.of("language", index % 2 == 0 ? "en" : "ru")))
            .toList();

    @TempDir
    Path directory;

    @BeforeEach
    void writeDataSet() throws IOException {
        writeRecords("orders.documents.ndjson.gz", SOURCES);
        writeRecords("orders.queries.ndjson.gz", List.of(Map.of("id", "q", "query", QUERY)));
    }

    @Test
    void realTicketsAreDistinctAndKeepSourceLengthsAndLanguages() throws IOException {
        List<Document> tickets = createRealTenant(1).generateInitialTickets(0, 3000);
        assertThat(tickets).isEqualTo(createRealTenant(1).generateInitialTickets(0, 3000));
        assertThat(tickets.getFirst().text()).isNotEqualTo(createRealTenant(2).generateText(0));
        // Canned replies, 8% of the tickets, repeat.
        assertThat(tickets.stream().map(Document::text).distinct().count()).isGreaterThan(2750);
        assertThat(computeMeanLength(tickets)).isCloseTo(computeMeanLength(SOURCES), withinPercentage(15));
        assertThat(tickets)
                .extracting(Document::text)
                .anyMatch(text -> text.contains("Order"))
                .anyMatch(text -> text.contains("Заказ"))
                .noneMatch(text -> text.contains("Order") && text.contains("Заказ"));
    }

    @Test
    void realQueriesAreWholeOrReducedToKeywords() throws IOException {
        Tenant tenant = createRealTenant(1);
        SplittableRandom random = new SplittableRandom(1);
        assertThat(Stream.generate(() -> tenant.generateQuery(random).query()).limit(200))
                .contains(QUERY, "replacement", "replacement Where");
    }

    @Test
    void namesPathWithoutDataSet() throws IOException {
        Path emptyDirectory = Files.createDirectory(directory.resolve("empty"));
        assertThatThrownBy(() -> new RealText(1, List.of(emptyDirectory)))
                .hasMessageStartingWith(emptyDirectory + " has no documents");
    }

    @Test
    void embeddingFromTokenHashesEqualsEmbeddingOfText() throws IOException {
        EmbeddingAccumulator accumulator = new EmbeddingAccumulator();
        int[] components = new int[Embedding.DIMENSION_COUNT];
        for (Tenant tenant : List.of(Tenant.createWholeCorpus(1, 10), createRealTenant(1))) {
            assertThat(tenant.generateText(7))
                    .isEqualTo(tenant.generateTicket(7, 0).text());
            for (long ticket = 2_999_997_000L; ticket < 3_000_000_000L; ticket++) {
                byte[] expected = Embedding.embedText(ByteString.copyFromUtf8(tenant.generateText(ticket)));
                tenant.embedText(ticket, accumulator, components);
                assertThat(components)
                        .isEqualTo(IntStream.range(0, expected.length)
                                .map(i -> expected[i])
                                .toArray());
            }
        }
    }

    private Tenant createRealTenant(long seed) throws IOException {
        return Tenant.createWholeCorpus(new RealText(seed, List.of(directory)), 3000);
    }

    private static double computeMeanLength(List<Document> documents) {
        return documents.stream()
                .collect(Collectors.averagingInt(document -> document.text().length()));
    }

    private void writeRecords(String name, List<?> records) throws IOException {
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(directory.resolve(name)))) {
            for (Object record : records) {
                output.write(Json.MAPPER.writeValueAsBytes(record));
                output.write('\n');
            }
        }
    }
}
