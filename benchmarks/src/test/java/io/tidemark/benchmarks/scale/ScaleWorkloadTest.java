package io.tidemark.benchmarks.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.benchmarks.goodput.Gate;
import io.tidemark.benchmarks.goodput.LatencyRecorder;
import io.tidemark.benchmarks.goodput.StalenessTracker;
import io.tidemark.benchmarks.goodput.TrialReport;
import io.tidemark.benchmarks.replay.QueryLabels;
import io.tidemark.benchmarks.replay.Timing;
import io.tidemark.benchmarks.workload.Shard;
import io.tidemark.benchmarks.workload.StreamedWorkload;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.ApiError;
import io.tidemark.client.Json;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;

class ScaleWorkloadTest {
    private static final StreamedWorkload.Corpus CORPUS = new StreamedWorkload.Corpus(1, 3_000, 20, 2);

    @Test
    void clientsTogetherLoadEachDocumentOnce() {
        List<String> documents = IntStream.range(0, 3)
                .boxed()
                .flatMap(index -> streamDocuments(new Shard(index, 3)))
                .sorted()
                .toList();
        assertThat(documents)
                .hasSize(3_000)
                .isEqualTo(streamDocuments(new Shard(0, 1)).sorted().toList());
    }

    @Test
    void clientsNeverWriteTheSameDocument() {
        assertThat(collectWrittenKeys(new Shard(0, 2)))
                .doesNotContainAnyElementsOf(collectWrittenKeys(new Shard(1, 2)));
    }

    @Test
    void writesChangeAtLeastTheStatedNumberOfDocuments() {
        StreamedWorkload workload =
                new StreamedWorkload(new StreamedWorkload.Corpus(1, 1_000_000, 1, 1), new Shard(0, 2), 7);
        assertThat(Stream.generate(workload::readWrite)
                        .limit(20_000)
                        .mapToInt(write -> write.listIds().size())
                        .average()
                        .orElseThrow())
                .isBetween(StreamedWorkload.CHANGES_PER_WRITE, StreamedWorkload.CHANGES_PER_WRITE + 0.02);
    }

    @Test
    void moreTenantsPerRankKeepTheTenantSizes() {
        List<Workload.CollectionLine> small = new StreamedWorkload(CORPUS, new Shard(0, 1), 0).listCollections();
        List<Workload.CollectionLine> large = new StreamedWorkload(
                        new StreamedWorkload.Corpus(1, 12_000, 80, 8), new Shard(0, 1), 0)
                .listCollections();
        for (int index = 0; index < large.size(); index++) {
            assertThat(large.get(index).expectedDocumentCount())
                    .isCloseTo(small.get(index / 4).expectedDocumentCount(), Offset.offset(1L));
        }
    }

    @Test
    void mergedPercentilesCoverEveryClient() {
        ClientTrial.Result result =
                ClientTrial.mergeTrials(List.of(recordTrial(0, 980, 10), recordTrial(1, 20, 400)), null);
        assertThat(result.measurements().writes().count()).isEqualTo(1000);
        assertThat(result.measurements().writes().p50Ms()).isCloseTo(10, Offset.offset(0.1));
        assertThat(result.measurements().writes().p99Ms()).isCloseTo(400, Offset.offset(1.0));
        assertThat(result.measurements().queries().refusals()).isEqualTo(Map.of("overloaded", 2L));
        assertThat(result.failedGates()).contains(Gate.WRITE_ACKNOWLEDGMENT, Gate.QUERY_LATENCY);
    }

    private static ClientTrial recordTrial(int clientIndex, int writeCount, long latencyMs) {
        LatencyRecorder recorder = new LatencyRecorder(new StalenessTracker(), 0);
        Timing timing = new Timing(0, 0, Duration.ofMillis(latencyMs).toNanos());
        for (int index = 0; index < writeCount; index++) {
            recorder.onWriteCommitted("tickets", new WriteRequest(List.of(), List.of("t-1")), index, timing);
        }
        recorder.onPageRefused(
                QueryLabels.of("tickets", SearchRequest.of("refund"), 1),
                new TidemarkClientException(429, new ApiError("overloaded", "refused", true, null), null),
                timing);
        ClientTrial trial = new ClientTrial(
                0,
                clientIndex,
                2,
                1,
                1000,
                recorder.encodeLatencies(),
                TrialReport.Backlog.of(List.of(), Duration.ZERO),
                List.of(),
                0);
        return Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(trial), ClientTrial.class);
    }

    private static Stream<String> streamDocuments(Shard shard) {
        return new StreamedWorkload(CORPUS, shard, 0)
                .listLoadBatches(50).stream()
                        .flatMap(batch -> batch.tenant().generateInitialTickets(batch.start(), batch.end()).stream()
                                .map(document -> batch.tenant().getName() + document));
    }

    private static Set<String> collectWrittenKeys(Shard shard) {
        return Stream.generate(new StreamedWorkload(CORPUS, shard, 7)::readWrite)
                .limit(2_000)
                .flatMap(write -> write.listIds().stream().map(id -> write.collection() + "/" + id))
                .collect(Collectors.toSet());
    }
}
