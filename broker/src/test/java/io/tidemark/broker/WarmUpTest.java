package io.tidemark.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.broker.warmup.ReadPathWarmUp;
import io.tidemark.broker.warmup.WarmUp;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class WarmUpTest extends BrokerFixture {
    /** Returns the only stored document. */
    private Operation startWarmUp() throws IOException {
        writeDocuments(List.of(Map.of("id", "t-1", "text", "kettle", "attributes", Map.of("priority", 3))));
        Operation upsert = log.changes.getLast().record().getOperations(0);
        ReaderResponse.Builder page = ReaderResponse.newBuilder();
        page.getDocumentsBuilder()
                .addDocumentsBuilder()
                .setId(upsert.getId())
                .setText(upsert.getText())
                .setAttributes(upsert.getAttributes());
        ReaderResponse scanResponse = page.build();
        keywordReaders.forEach(reader -> reader.interceptor = (query, response) ->
                query.request().hasScan() && query.scope().partitions().get(upsert.getPartition())
                        ? scanResponse
                        : response);

        addSegment(WarmUp.MIN_ROW_COUNT);
        // Without readers, the new broker opens its port before its warm-up can start.
        List<Assignment> assignments = controller.assignments;
        controller.assignments = List.of();
        restartBroker();
        controller.assignments = assignments;

        AWAIT.until(() -> log.changes.size() > 1);
        return upsert;
    }

    @Test
    void endsWhenClientsSearch() throws IOException {
        startWarmUp();
        String batch =
                ("{\"path\": \"" + TICKETS + "/search\"}\n{\"query\": \"client\", \"timeout_ms\": 30000}\n").repeat(30);

        AWAIT.until(() -> {
            assertThat(sendRequest("POST", "/v1/batch", batch).status()).isEqualTo(200);
            return sendRequest("GET", "/readyz", null).status() == 200;
        });

        assertWarmUpEndedEarly();
    }

    @Test
    void endsWhenAnotherBrokersClientsSearch() throws IOException {
        startWarmUp();

        controller.nodes = List.of(ClusterStatus.Node.newBuilder()
                .setIsAlive(true)
                .setReport(NodeReport.newBuilder().setClientSearchRate(500))
                .build());

        AWAIT.until(() -> sendRequest("GET", "/readyz", null).status() == 200);
        assertWarmUpEndedEarly();
    }

    private void assertWarmUpEndedEarly() {
        // A complete warm-up, with the clients' searches, has 16,000.
        assertThat(keywordReaders.stream()
                        .flatMap(reader -> reader.requests.stream())
                        .filter(query -> query.request().hasKeyword())
                        .count())
                .isLessThan(8_000);
    }

    @Test
    void searchesForStoredWordsAndChangesNoDocument() throws IOException {
        Operation upsert = startWarmUp();

        AWAIT.until(() -> keywordReaders.stream()
                .flatMap(reader -> reader.requests.stream())
                .map(query -> query.request().getKeyword())
                .anyMatch(
                        keyword -> keyword.hasFilter() && keyword.getTermsList().contains(upsert.getText())));
        assertThat(log.changes.stream().skip(1))
                .allMatch(change -> change.record().equals(WriteRecord.getDefaultInstance()));
        assertThat(sendRequest("GET", "/metrics", null).raw().body())
                .contains("tidemark_request_duration_seconds_count{operation=\"write\"} 0\n");
        assertThat(sendRequest("GET", "/readyz", null).requireError(503, "unavailable"))
                .contains("warming up");
    }

    @Test
    void anEmptyClusterIsReadyOnlyAfterItsWarmReadersHaveAnsweredSearches() throws IOException {
        List<Assignment> assignments = controller.assignments;
        controller.assignments = List.of();
        emptySearchCount = ReadPathWarmUp.SEARCH_COUNT;
        vectorReaders.getFirst().isLaneWarmingUp = true;
        restartBroker();
        controller.assignments = assignments;
        AWAIT.until(() -> sendRequest("GET", "/readyz", null).raw().body().contains("warming up"));

        vectorReaders.getFirst().isLaneWarmingUp = false;
        AWAIT.until(() -> sendRequest("GET", "/readyz", null).status() == 200);

        for (List<FakeReader> readers : List.of(keywordReaders, vectorReaders)) {
            assertThat(readers.stream().flatMap(reader -> reader.requests.stream()))
                    .isNotEmpty()
                    .allMatch(query -> query.scope().collectionId() == 0);
        }
        assertThat(log.changes).isEmpty();
        sendRequest("POST", "/v1/collections/warm-up/search", Map.of("query", "a"))
                .requireError(404, "collection_not_found");
    }

    private void addSegment(int rowCount) {
        Command.Builder command = Command.newBuilder();
        command.getBeginAttemptBuilder().setNodeName("indexer");
        long attemptId = controller.submitCommand(command.build()).join().getAttemptId();
        command.getEditManifestsBuilder()
                .addEditsBuilder()
                .setAttemptId(attemptId)
                .addAddedSegments(SegmentInfo.newBuilder().setName("large").setRowCount(rowCount));
        controller.submitCommand(command.build()).join();
        // The fixture checks that the broker itself submits no such command.
        controller.commands.removeIf(submitted -> submitted.hasBeginAttempt() || submitted.hasEditManifests());
    }
}
