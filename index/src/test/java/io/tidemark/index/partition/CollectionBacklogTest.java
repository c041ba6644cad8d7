package io.tidemark.index.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.FetchRequest;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.Value;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CollectionBacklogTest {
    private static final long LARGE = 1;
    private static final long NEIGHBOUR = 2;
    private static final int DOCUMENT_COUNT = 64;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Random random = new Random(1);
    private PartitionFixture fixture;
    private PartitionIndex index;

    /** A request of over 16 KiB is large. At timestamp 1, each document gets a vector of 6 KiB and as much text. */
    @BeforeEach
    void loadDocuments(@TempDir Path directory) throws IOException {
        fixture = new PartitionFixture(directory);
        fixture.backlogExecutor = tasks::add;
        index = fixture.openIndex(Runnable::run, Runnable::run, 16);
        ByteString content = ByteString.copyFrom(new byte[6 << 10]);
        applyRequest(1, Operation.newBuilder().setVector(content).setText(content));
        runTasks();
    }

    @AfterEach
    void closeIndex() {
        index.close();
    }

    static List<Operation.Builder> listLargeOperations() {
        return List.of(
                Operation.newBuilder().setIsPatch(true),
                Operation.newBuilder().setIsDelete(true),
                Operation.newBuilder().setText(ByteString.copyFromUtf8("replaced")));
    }

    @ParameterizedTest
    @MethodSource("listLargeOperations")
    void smallRequestOnLargeDocumentsHoldsBackOnlyItsCollection(Operation.Builder operation) throws IOException {
        applyRequest(2, operation);
        fixture.log.add(RandomData.createUpsert(random, 3, NEIGHBOUR, "d0"));
        fixture.log.add(RandomData.createUpsert(random, 4, LARGE, "d0"));
        index.applyMutations(fixture.log, 4);

        assertThat(index.getAppliedTs(LARGE)).isEqualTo(1);
        verifySnapshot(LARGE, 1);
        verifySnapshot(NEIGHBOUR, 4);

        runTasks();
        for (long snapshotTs = 1; snapshotTs <= 4; snapshotTs++) {
            verifySnapshot(LARGE, snapshotTs);
        }
        assertThat(fixture.runDirectory).isDirectoryNotContaining("glob:**.backlog");
    }

    static List<Operation.Builder> listUpsertsWithShortText() {
        return List.of(
                Operation.newBuilder().setVector(ByteString.copyFrom(new byte[17 << 10])),
                Operation.newBuilder().setText(ByteString.copyFromUtf8("ligature \uFDFA".repeat(512))),
                Operation.newBuilder().setText(ByteString.copyFromUtf8("\u3316".repeat(512))));
    }

    @ParameterizedTest
    @MethodSource("listUpsertsWithShortText")
    void vectorsAndNormalizationCountTowardsTheSizeOfARequest(Operation.Builder operation) throws IOException {
        Operation upsert = operation.setId(ByteString.copyFromUtf8("new")).build();
        index.applyMutations(List.of(new Mutation(2, NEIGHBOUR, upsert)), 2);

        assertThat(index.getBacklogs())
                .extracting(CollectionBacklog::getCollectionId)
                .containsExactly(NEIGHBOUR);
    }

    @Test
    void largeDocumentStartsABacklogInASmallRequest() throws IOException {
        Operation.Builder upsert = Operation.newBuilder()
                .setId(ByteString.copyFromUtf8("new"))
                .setText(ByteString.copyFrom(new byte[5 << 10]));
        index.applyMutations(List.of(new Mutation(2, LARGE, upsert.build())), 2);

        assertThat(index.getAppliedTs(LARGE)).isEqualTo(1);
        assertThat(index.getAppliedTs(NEIGHBOUR)).isEqualTo(2);
    }

    static List<Operation.Builder> listGrowingOperations() {
        ByteString content = ByteString.copyFromUtf8("a".repeat(3_000));
        Attributes attributes = Attributes.newBuilder()
                .addEntries(Attribute.newBuilder()
                        .setName("a")
                        .setValue(Value.newBuilder().setStringValueBytes(content)))
                .build();
        return List.of(
                Operation.newBuilder().setText(content),
                Operation.newBuilder().setIsPatch(true).setAttributes(attributes.toByteString()));
    }

    @ParameterizedTest
    @MethodSource("listGrowingOperations")
    void patchCountsWhatTheSameBatchAddsToItsDocument(Operation.Builder operation) {
        ByteString id = ByteString.copyFromUtf8("new");
        List<Mutation> batch = new ArrayList<>();
        batch.add(new Mutation(2, NEIGHBOUR, Operation.newBuilder().setId(id).build()));
        batch.add(new Mutation(3, NEIGHBOUR, operation.setId(id).build()));
        for (long commitTs = 4; commitTs < 104; commitTs++) {
            batch.add(new Mutation(
                    commitTs,
                    NEIGHBOUR,
                    Operation.newBuilder().setId(id).setIsPatch(true).build()));
        }
        Map<Long, Long> workBytes = new HashMap<>();

        index.addWorkBytes(batch, workBytes);

        assertThat(workBytes.get(NEIGHBOUR)).isBetween(300_000L, 400_000L);
    }

    @Test
    void fetchMeasuresTheContentThatAPatchIndexesAgain() {
        FetchRequest request = FetchRequest.newBuilder()
                .setOmitsText(true)
                .setOmitsVector(true)
                .setMeasuresContent(true)
                .build();
        try (PartitionSnapshot snapshot = index.acquireSnapshot(1)) {
            assertThat(snapshot.fetchDocument(LARGE, ByteString.copyFromUtf8("d0"), request))
                    .extracting(StoredDocument::getContentBytes)
                    .isEqualTo(12 << 10);
        }
    }

    /** Each broker admits two such requests before the reader has applied one. */
    @Test
    void requestsOfManyBrokersDoNotStopThePartition() throws IOException {
        Operation upsert = Operation.newBuilder()
                .setId(ByteString.copyFromUtf8("new"))
                .setText(ByteString.copyFrom(new byte[16 << 20]))
                .build();
        for (long commitTs = 2; commitTs <= 21; commitTs++) {
            index.applyMutations(List.of(new Mutation(commitTs, LARGE, upsert)), commitTs);
        }
        fixture.log.add(RandomData.createUpsert(random, 22, NEIGHBOUR, "d0"));
        index.applyMutations(fixture.log, 22);

        verifySnapshot(NEIGHBOUR, 22);
    }

    @Test
    void damagedQueueFailsThePartitionInsteadOfBeingApplied() throws IOException {
        applyRequest(2, Operation.newBuilder().setIsPatch(true));
        try (DirectoryStream<Path> files = Files.newDirectoryStream(fixture.runDirectory, "*.backlog")) {
            Path file = Iterables.getOnlyElement(files);
            byte[] content = Files.readAllBytes(file);
            content[content.length / 2] ^= 1;
            Files.write(file, content);
        }
        runTasks();

        assertThat(index.getAppliedTs(LARGE)).isEqualTo(1);
        assertThatIllegalStateException()
                .isThrownBy(() -> index.applyMutations(List.of(), 3))
                .withMessageContaining("is missing or damaged");
    }

    @Test
    @Timeout(60)
    void runThatCannotBeWrittenIsRetriedWithoutStoppingThePartition() throws IOException {
        applyRequest(2, Operation.newBuilder().setIsPatch(true));
        fixture.retentionHook = () -> throwUnchecked(new IOException("No space left on device"));
        runTasks();
        fixture.retentionHook = () -> {};

        fixture.log.add(RandomData.createUpsert(random, 3, NEIGHBOUR, "d0"));
        index.applyMutations(fixture.log, 3);
        verifySnapshot(NEIGHBOUR, 3);
        assertThat(index.getAppliedTs(LARGE)).isEqualTo(1);

        while (tasks.isEmpty() && !Thread.currentThread().isInterrupted()) {
            index.applyMutations(List.of(), 3);
        }
        runTasks();
        verifySnapshot(LARGE, 3);
    }

    @SuppressWarnings("unchecked") // The hook cannot declare the exception.
    private static <E extends Exception> void throwUnchecked(Exception exception) throws E {
        throw (E) exception;
    }

    private void applyRequest(long commitTs, Operation.Builder operation) throws IOException {
        for (int id = 0; id < DOCUMENT_COUNT; id++) {
            fixture.log.add(new Mutation(
                    commitTs,
                    LARGE,
                    operation.setId(ByteString.copyFromUtf8("d" + id)).build()));
        }
        index.applyMutations(fixture.log, commitTs);
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    private void verifySnapshot(long collectionId, long snapshotTs) {
        assertThat(index.getAppliedTs(collectionId)).isGreaterThanOrEqualTo(snapshotTs);
        try (PartitionSnapshot snapshot = index.acquireSnapshot(snapshotTs)) {
            PartitionModel.verifySnapshot(
                    snapshot, fixture.log, collectionId, snapshotTs, RandomData.createFilter(random, 2));
        }
    }
}
