package io.tidemark.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ApiError;
import io.tidemark.client.Document;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import io.tidemark.verifier.reference.WriteResolver;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class BatchWriterTest {
    private final ImportCounts counts = new ImportCounts();

    private static Operation createUpsert(Document document) {
        return new Operation(document, false, "file", 7);
    }

    /** Refuses some writes, and commits others late, just before their deadline. */
    private static final class FaultyCluster {
        final Random random = new Random(1);
        final TreeMap<Long, WriteRequest> commits = new TreeMap<>();
        long nowTs;

        synchronized long commitWrite(WriteRequest request) {
            assertThat(request.upserts()).extracting(Document::id).doesNotHaveDuplicates();
            nowTs += 2;
            switch (random.nextInt(6)) {
                case 0 -> throw createFailure("overloaded", null);
                case 1 -> {
                    commits.put(nowTs + 51, request);
                    throw createFailure("commit_unknown", nowTs + 51);
                }
                default -> commits.put(nowTs, request);
            }
            return nowTs;
        }
    }

    private static TidemarkClientException createFailure(String code, Long deadlineTs) {
        return new TidemarkClientException(500, new ApiError(code, "message", false, deadlineTs), null);
    }

    @Test
    void lastRowOfEachIdWinsDespiteLateCommits() {
        FaultyCluster cluster = new FaultyCluster();
        BatchWriter writer = new BatchWriter(cluster::commitWrite, new FakeCollection(), _ -> {}, counts, 5, 4);
        Random random = new Random(2);
        Map<String, Document> expected = new HashMap<>();
        for (int version = 0; version < 2000; version++) {
            Document document = new Document("id-" + (version / 10 + random.nextInt(20)), "version " + version);
            expected.put(document.id(), document);
            writer.addOperation(createUpsert(document));
        }
        writer.flushBatches();

        Map<String, Document> actual = new HashMap<>();
        cluster.commits
                .values()
                .forEach(request -> request.upserts().forEach(document -> actual.put(document.id(), document)));
        assertThat(actual).isEqualTo(expected);
        assertThat(counts.getRowCount()).isEqualTo(2000);
    }

    @Test
    void batchesHaveTheEffectOfTheirRowsInOrder() {
        Random random = new Random(3);
        for (int trial = 0; trial < 200; trial++) {
            WriteResolver expected = new WriteResolver();
            WriteResolver actual = new WriteResolver();
            BatchWriter writer = new BatchWriter(
                    request -> {
                        actual.resolveWrite(1, request);
                        return 1;
                    },
                    new FakeCollection(),
                    _ -> {},
                    counts,
                    50,
                    1);
            for (int row = 0; row < 12; row++) {
                Long version = random.nextInt(5) == 0 ? null : Long.valueOf(random.nextInt(4));
                Operation operation = new Operation(
                        new Document("id-" + random.nextInt(3), "row " + row).withVersion(version),
                        random.nextInt(3) == 0,
                        "file",
                        row);
                expected.resolveWrite(1, Batch.createRequest(List.of(operation), 0));
                writer.addOperation(operation);
            }
            writer.flushBatches();
            assertThat(actual.listDocuments()).containsExactlyInAnyOrderElementsOf(expected.listDocuments());
            assertThat(actual.listVersionedDeletes())
                    .containsExactlyInAnyOrderElementsOf(expected.listVersionedDeletes());
        }
    }

    @Test
    void committedPositionStopsAtAFailedBatch() {
        BatchWriter writer = new BatchWriter(
                request -> {
                    if (request.upserts().getFirst().id().equals("b")) {
                        throw createFailure("invalid_request", null);
                    }
                    return 1;
                },
                new FakeCollection(),
                _ -> {},
                counts,
                1,
                4);
        List.of("a", "b", "c").forEach(id -> writer.addOperation(createUpsert(new Document(id, ""))));

        assertThatThrownBy(writer::flushBatches).isInstanceOf(ImportException.class);
        assertThat(writer.getCommittedPosition().rowCount()).isEqualTo(1);
    }

    @Test
    void stopsAtAPermanentFailure() {
        BatchWriter writer = new BatchWriter(
                _ -> {
                    throw createFailure("invalid_request", null);
                },
                new FakeCollection(),
                _ -> {},
                counts,
                5,
                1);
        writer.addOperation(createUpsert(new Document("a", "")));

        assertThatThrownBy(writer::flushBatches).hasMessageContaining("file:7: invalid_request");
    }
}
