package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.client.Document;
import io.tidemark.client.ScanRequest;
import io.tidemark.client.ScanResponse;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ScanTest {
    @Test
    void returnsEachDocumentOnceWhicheverLimitEndsAPage(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        List<Document> documents = IntStream.range(0, 500)
                .mapToObj(index -> new Document("é" + index, "x".repeat(index % 40 == 0 ? 900_000 : 1)))
                .toList();
        try (LocalCluster cluster = LocalCluster.start(new LocalCluster.Options(directory, 0, 11, 1, 3, Map.of()));
                TidemarkClient client = TestClients.createRetryingClient(cluster.getBrokers())) {
            client.createCollection("tickets");
            long commitTs =
                    client.write("tickets", WriteRequest.ofUpserts(documents).withTimeoutMs(30_000));

            for (int limit : List.of(1, 7, 100, 10_000)) {
                List<String> ids = new ArrayList<>();
                for (ScanResponse page : client.scanPages(
                        "tickets", ScanRequest.DEFAULT.withLimit(limit).withMinTs(commitTs))) {
                    assertThat(page.documents().size()).isLessThanOrEqualTo(limit);
                    page.documents().forEach(document -> ids.add(document.id()));
                }
                assertThat(ids)
                        .containsExactlyInAnyOrderElementsOf(
                                documents.stream().map(Document::id).toList());
            }
        }
    }
}
