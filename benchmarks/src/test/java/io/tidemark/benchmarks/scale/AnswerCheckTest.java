package io.tidemark.benchmarks.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.ImmutableLongArray;
import io.tidemark.benchmarks.goodput.AnswerSampler;
import io.tidemark.benchmarks.goodput.TrialReport;
import io.tidemark.benchmarks.replay.QueryLabels;
import io.tidemark.benchmarks.workload.Shard;
import io.tidemark.benchmarks.workload.StreamedWorkload;
import io.tidemark.benchmarks.workload.Tenant;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.Analyzer;
import io.tidemark.client.ApiError;
import io.tidemark.client.ChangesResponse;
import io.tidemark.client.Hit;
import io.tidemark.client.Json;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import io.tidemark.storage.ObjectStore;
import io.tidemark.verifier.reference.ReferenceCollection;
import io.tidemark.verifier.reference.StreamedReference;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two clients write to a complete reference, which also answers their queries. */
class AnswerCheckTest {
    private static final int DOCUMENT_COUNT = 600;
    private static final int WRITE_COUNT = 200;
    private static final List<CommitRecord> RECORDS = new ArrayList<>();
    private static final List<AnswerSampler.Sample> SAMPLES = new ArrayList<>();

    @BeforeAll
    static void replayWorkload(@TempDir Path directory) throws IOException {
        ReferenceCollection server = new ReferenceCollection(Analyzer.STANDARD);
        long commitTs = 7;
        server.applyWrite(
                commitTs,
                WriteRequest.ofUpserts(
                        Tenant.createWholeCorpus(1, DOCUMENT_COUNT).generateInitialTickets(0, DOCUMENT_COUNT)));
        for (int client = 0; client < 2; client++) {
            CommitRecord.Replay replay = new CommitRecord.Replay(
                    new StreamedWorkload.Corpus(1, DOCUMENT_COUNT, 1, 1), new Shard(client, 2), 5);
            StreamedWorkload workload = replay.createWorkload();
            CommitRecorder recorder = new CommitRecorder(replay, commitTs);
            List<ChangesResponse.Change> changes = new ArrayList<>();
            for (int number = 0; number < WRITE_COUNT; number++) {
                WriteRequest request = workload.readWrite().toRequest();
                // Each tenth outcome is unknown, and half of those writes commit.
                if (number % 20 != 10) {
                    server.applyWrite(++commitTs, request);
                    changes.add(new ChangesResponse.Change(commitTs, request));
                }
                if (number % 10 == 0) {
                    ApiError error = new ApiError(ApiError.COMMIT_UNKNOWN, "timed out", false, commitTs + 1);
                    recorder.onNumberedWriteFailed(number, request, new TidemarkClientException(504, error, null));
                    SAMPLES.add(answerQuery(server, workload.readQuery(), commitTs));
                } else {
                    recorder.onNumberedWriteCommitted(number, commitTs);
                }
            }
            recorder.finishRecord(_ -> new ChangesResponse(changes, Long.MAX_VALUE))
                    .writeFile(directory);
            RECORDS.add(CommitRecord.readFile(directory.resolve("5-" + client + ".commits")));
        }
    }

    @Test
    void acceptsRightAnswersAndMeasuresRecall() {
        TrialReport.Answers answers = checkSamples(RECORDS);
        assertThat(answers.checkedCount()).isEqualTo(40);
        assertThat(answers.violations()).isEmpty();
        TrialReport.Recall recall = answers.recallByGroup().get("filter:none");
        assertThat(recall.at10()).isEqualTo(0.5);
        assertThat(recall.at100()).isEqualTo(1);
    }

    @Test
    void rejectsAnswersThatLackOneAcknowledgedWrite() {
        long[] timestamps = RECORDS.getFirst().commitTimestamps().toArray();
        timestamps[10] = timestamps[9];
        CommitRecord record = new CommitRecord(RECORDS.getFirst().replay(), ImmutableLongArray.copyOf(timestamps));
        assertThat(checkSamples(List.of(record, RECORDS.getLast())).wrongCount())
                .isGreaterThan(10);
    }

    @Test
    void severalWorkersReachTheVerdictOfOne(@TempDir Path exchange) throws IOException {
        List<CompletableFuture<TrialReport.Answers>> verdicts = new ArrayList<>();
        try (ObjectStore store = ObjectStore.open(exchange.toString())) {
            for (int index = 0; index < 4; index++) {
                Shard worker = new Shard(index, 4);
                verdicts.add(CompletableFuture.supplyAsync(
                        () -> checkSamples(RECORDS, worker, new StoreReducer(store, worker)),
                        task -> Thread.ofPlatform().start(task)));
            }
            assertThat(verdicts).map(CompletableFuture::join).containsOnly(checkSamples(RECORDS));
        }
    }

    @Test
    void namesTheClientsOfAnIncompleteReplay() {
        assertThatThrownBy(() -> checkSamples(RECORDS.subList(1, 2))).hasMessageEndingWith("clients [1] of 2");
    }

    private static TrialReport.Answers checkSamples(List<CommitRecord> records) {
        return checkSamples(records, new Shard(0, 1), StreamedReference.Reducer.SINGLE_PROCESS);
    }

    private static TrialReport.Answers checkSamples(
            List<CommitRecord> records, Shard worker, StreamedReference.Reducer reducer) {
        return AnswerSampler.checkEachSample(
                SAMPLES,
                StreamedReference.buildExcerpts(CollectionHistory.listParts(records, worker), SAMPLES, reducer),
                0);
    }

    /** The probe at depth 10 returns only 5 hits. */
    private static AnswerSampler.Sample answerQuery(
            ReferenceCollection server, Workload.QueryLine query, long snapshotTs) {
        List<Hit> neighbors =
                server.search(query.toRequest(SearchMode.VECTOR), snapshotTs).listHits(100);
        AnswerSampler.Sample sample = new AnswerSampler.Sample(
                query.collection(),
                QueryLabels.of(query.collection(), query.toRequest(), DOCUMENT_COUNT),
                query.toRequest(),
                List.of(new SearchResponse(
                        snapshotTs,
                        1,
                        neighbors.size() > 10 ? "cursor" : null,
                        server.search(query.toRequest(), snapshotTs).listHits(10),
                        true)),
                new AnswerSampler.Probe(neighbors.stream().limit(5).toList(), neighbors));
        return Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(sample), AnswerSampler.Sample.class);
    }
}
