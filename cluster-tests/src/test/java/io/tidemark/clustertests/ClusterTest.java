package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.client.Document;
import io.tidemark.client.Hit;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import io.tidemark.verifier.Verification;
import io.tidemark.verifier.VerificationReport;
import java.io.InputStream;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real processes, sockets and disks. */
class ClusterTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private LocalCluster startCluster(int partitionCount) throws Exception {
        return LocalCluster.start(
                new LocalCluster.Options(directory, 0, partitionCount, 2, 3, Map.of("flush_interval", "500ms")));
    }

    private static TidemarkClient connect(LocalCluster cluster) {
        return TestClients.createRetryingClient(cluster.getBrokers());
    }

    @Test
    void answersEqualTheReferenceAcrossFlushesAndMerges() throws Exception {
        try (LocalCluster cluster = startCluster(5);
                TidemarkClient client = connect(cluster)) {
            VerificationReport report = new Verification(
                            cluster.getBrokers(), Duration.ofSeconds(20), 6, 4, 1, List.of())
                    .verifyCluster(Writer.nullWriter());
            assertThat(report.violations()).isEmpty();
            assertThat(report.writeOutcomes().get("ok")).isGreaterThan(50);
            assertThat(report.readOutcomes().get("ok")).isGreaterThan(50);
            assertThat(client.getStatus().mergeCount()).isPositive();
            try (InputStream metrics =
                    cluster.getBrokers().getFirst().resolve("/metrics").toURL().openStream()) {
                String text = new String(metrics.readAllBytes(), StandardCharsets.UTF_8);
                for (String stage :
                        List.of("snapshot", "admission", "keyword", "vector", "fetch", "log_append", "cut")) {
                    assertThat(text)
                            .containsPattern("tidemark_stage_duration_seconds_count\\{stage=\"" + stage + "\"} [1-9]");
                }
                for (String stage : List.of("keyword", "vector", "fetch")) {
                    assertThat(text)
                            .containsPattern("tidemark_reader_batches_total\\{.*stage=\"" + stage + "\"} [1-9]");
                }
            }
        }
    }

    @Test
    void writesAndCursorsSurviveAKillOfEveryNode() throws Exception {
        SearchRequest request = SearchRequest.of("refund").withLimit(1).withTimeoutMs(30_000);
        SearchResponse firstPage;
        try (LocalCluster cluster = startCluster(3);
                TidemarkClient client = connect(cluster)) {
            client.createCollection("tickets");
            long commitTs = client.write(
                    "tickets",
                    WriteRequest.ofUpserts(
                                    List.of(new Document("a", "refund"), new Document("b", "refund for a late order")))
                            .withTimeoutMs(30_000));
            firstPage = client.search("tickets", request.withMinTs(commitTs));
            client.write("tickets", WriteRequest.ofDeletes(List.of("b")).withTimeoutMs(30_000));
        }
        assertThatThrownBy(() -> startCluster(4)).hasMessageContaining("--partitions 3");
        try (LocalCluster cluster = startCluster(3);
                TidemarkClient client = connect(cluster)) {
            assertThat(client.search("tickets", request.withLimit(10)).hits())
                    .extracting(Hit::id)
                    .containsExactly("a");
            SearchResponse secondPage = client.search("tickets", request.withCursor(firstPage.nextCursor()));
            assertThat(secondPage.snapshotTs()).isEqualTo(firstPage.snapshotTs());
            assertThat(secondPage.hits()).extracting(Hit::id).containsExactly("b");
        }
    }
}
