package io.tidemark.index.partition;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.ScanRequest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.io.BlockChecksums;
import io.tidemark.index.io.BlockVerifier;
import io.tidemark.index.io.DamagedBlockException;
import io.tidemark.index.io.VerificationEpoch;
import io.tidemark.index.io.VerifiedRead;
import io.tidemark.index.keyword.KeywordComponent;
import io.tidemark.index.keyword.KeywordSearch;
import io.tidemark.index.segment.CorruptSegmentException;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.stored.StoredTextComponent;
import io.tidemark.index.vector.VectorComponent;
import io.tidemark.index.vector.VectorQuery;
import io.tidemark.index.vector.VectorSearch;
import io.tidemark.testsupport.ExpectedFailure;
import io.tidemark.testsupport.Polling;
import io.tidemark.text.Analyzer;
import io.tidemark.text.Embedding;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.util.IORunnable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages the files of a segment after it was verified and opened. */
class OpenFileDamageTest {
    private static final List<IndexComponent<?>> COMPONENTS =
            List.of(KeywordComponent.INSTANCE, VectorComponent.INSTANCE, StoredTextComponent.INSTANCE);
    private static final int SEED_COUNT = Integer.getInteger("tidemark.seedCount", 100);
    private static final int LAST_TS = 3000;
    private static final int QUERY_COUNT = 41;
    private static final int WORD_COUNT = 100;
    private static final ByteString TARGET_ID = ByteString.copyFromUtf8("target-id");
    private static final ByteString TARGET_TEXT = ByteString.copyFromUtf8("IBAN7Q4ZK81XW93MJ5VT");

    @TempDir
    Path directory;

    private SegmentWriter writer;
    private SegmentInfo segment;

    @BeforeEach
    void writeSegment() throws IOException {
        Random random = new Random(1);
        List<Mutation> mutations = new ArrayList<>();
        for (int commitTs = 1; commitTs < LAST_TS; commitTs++) {
            String text = random.ints(random.nextInt(1, 30), 1, WORD_COUNT)
                    .mapToObj(bound -> "w" + random.nextInt(bound))
                    .collect(Collectors.joining(" "));
            Operation upsert = RandomData.createUpsert(random, commitTs, 1, "d" + random.nextInt(10_000))
                    .operation();
            mutations.add(new Mutation(
                    commitTs,
                    1,
                    upsert.toBuilder()
                            .setText(ByteString.copyFromUtf8(text))
                            .setVersion(commitTs)
                            .build()));
        }
        mutations.add(new Mutation(
                LAST_TS,
                1,
                Operation.newBuilder().setId(TARGET_ID).setText(TARGET_TEXT).build()));
        writer = new SegmentWriter(directory, COMPONENTS);
        segment = writer.flushMutations("s", mutations, 0, LAST_TS, Retention.KEEP_ALL)
                .getFirst();
    }

    @ParameterizedTest
    @ValueSource(strings = {"s.rows", "s.keyword", "s.vec"})
    void noQueryUsesABlockThatChangedAfterItsVerification(String fileName) throws IOException {
        Random random = new Random(3);
        int refusalCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            long offset = random.nextLong(Files.size(directory.resolve(fileName)));
            // No epoch ends while one snapshot is used.
            try (PartitionIndex index = openIndex();
                    PartitionSnapshot snapshot = index.acquireSnapshot(LAST_TS)) {
                List<Object> expected = IntStream.range(0, QUERY_COUNT - 1)
                        .mapToObj(query -> runQuery(snapshot, LAST_TS, query))
                        .toList();
                flipBit(fileName, offset);
                try {
                    for (int query = 0; query < expected.size(); query++) {
                        assertThat(runQuery(snapshot, LAST_TS, query))
                                .withFailMessage("Query %d is wrong after a bit flip at offset %d", query, offset)
                                .isEqualTo(expected.get(query));
                    }
                } catch (DamagedBlockException _) {
                    refusalCount++;
                }
                flipBit(fileName, offset);
            }
        }
        assertThat(refusalCount).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"s.rows", "s.keyword", "s.vec", "s.text"})
    void everyQueryIsRightOrRefused(String fileName) throws IOException {
        List<Object> expected;
        try (PartitionIndex index = openIndex()) {
            expected = IntStream.range(0, QUERY_COUNT)
                    .mapToObj(query -> runQuery(index, query))
                    .toList();
        }
        Random random = new Random(2);
        int refusalCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            long offset = random.nextLong(Files.size(directory.resolve(fileName)));
            int firstQuery = random.nextInt(QUERY_COUNT);
            try (PartitionIndex index = openIndex()) {
                // Blocks that were verified before the damage must be verified again.
                assertThat(runQuery(index, firstQuery)).isEqualTo(expected.get(firstQuery));
                flipBit(fileName, offset);
                VerificationEpoch.advanceEpoch();
                try {
                    for (int step = 0; step < QUERY_COUNT; step++) {
                        int query = (firstQuery + step) % QUERY_COUNT;
                        assertThat(runQuery(index, query))
                                .withFailMessage("Query %d is wrong after a bit flip at offset %d", query, offset)
                                .isEqualTo(expected.get(query));
                    }
                } catch (TidemarkException refusal) {
                    assertThat(refusal.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
                    refusalCount++;
                }
                flipBit(fileName, offset);
            }
        }
        assertThat(refusalCount).isGreaterThan(SEED_COUNT / 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"s.rows", "s.vec", "s.text"})
    void flushOfAPatchRefusesADamagedRow(String fileName) throws IOException {
        try (Segment older = Segment.openSegment(directory, segment, COMPONENTS)) {
            damageTarget(fileName);
            List<Mutation> patch = createMutations(Operation.newBuilder().setIsPatch(true));
            assertThatThrownBy(() -> runOnNewThread(() -> writer.flushMutations(
                            "output", patch, LAST_TS, LAST_TS + 1, Retention.KEEP_ALL, List.of(older))))
                    .hasMessageContaining(fileName + " is damaged");
        }
    }

    @Test
    void searchDetectsDamageWithinOneEpoch() throws IOException {
        try (PartitionIndex index = openIndex();
                PartitionSnapshot snapshot = index.acquireSnapshot(LAST_TS)) {
            VectorRequest request = VectorRequest.newBuilder()
                    .setVector(ByteString.copyFrom(Embedding.embedText(TARGET_TEXT)))
                    .setHitCount(1)
                    .setExact(true)
                    .setCollectionPartitionCount(1)
                    .build();
            List<VectorQuery> queries = List.of(
                    new VectorQuery(List.of(snapshot.getSources(VectorComponent.INSTANCE)), 1, LAST_TS, request));
            Object expected = VectorSearch.searchBatch(queries);
            damageTarget("s.vec");
            try {
                assertThat(VectorSearch.searchBatch(queries))
                        .withFailMessage("A vector that changed after its verification was scored")
                        .isEqualTo(expected);
            } catch (TidemarkException refusal) {
                assertThat(refusal.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
            }
        }
    }

    @Test
    @ExpectedFailure(bug = "operator/k13_transient_damage", message = "A byte that changed back")
    void readDetectsAByteThatChangesBack() {
        try (Arena arena = Arena.ofShared()) {
            MemorySegment content = arena.allocate(1024);
            BlockChecksums checksums = new BlockChecksums(1024, 10, arena);
            checksums.addChunk(ByteBuffer.allocate(1024));
            BlockVerifier verifier = BlockVerifier.registerFile(directory.resolve("zeros"), content, checksums, arena);
            byte value = VerifiedRead.runRead(() -> {
                verifier.verifyRange(content, 0, 1);
                content.set(ValueLayout.JAVA_BYTE, 0, (byte) 1);
                byte damaged = content.get(ValueLayout.JAVA_BYTE, 0);
                content.set(ValueLayout.JAVA_BYTE, 0, (byte) 0);
                return damaged;
            });
            assertThat(value)
                    .withFailMessage("A byte that changed back was returned")
                    .isZero();
        } catch (DamagedBlockException refusal) {
            assertThat(refusal.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        }
    }

    @Test
    void searchIsRefusedIfAWriteToItsFileIsRevertedBeforeItEnds() throws IOException {
        Path path = Files.write(directory.resolve("zeros"), new byte[1024]);
        Files.setLastModifiedTime(path, FileTime.fromMillis(0));
        try (Arena arena = Arena.ofShared();
                FileChannel channel = FileChannel.open(path)) {
            MemorySegment content = channel.map(FileChannel.MapMode.READ_ONLY, 0, 1024, arena);
            BlockChecksums checksums = new BlockChecksums(1024, 10, arena);
            checksums.addChunk(ByteBuffer.allocate(1024));
            BlockVerifier verifier = BlockVerifier.registerFile(path, content, checksums, arena);
            Function<Runnable, Byte> readBetween = action -> VerifiedRead.runRead(() -> {
                verifier.verifyRange(content, 0, 1);
                action.run();
                byte value = content.get(ValueLayout.JAVA_BYTE, 0);
                action.run();
                return value;
            });
            Runnable flip = () -> assertThatCode(() -> flipBit("zeros", 0)).doesNotThrowAnyException();

            // Consecutive reads share one tick of the modification time.
            for (int count = 0; count < 1_000; count++) {
                assertThatThrownBy(() -> readBetween.apply(flip)).hasMessageContaining("zeros was modified");
            }

            Polling.createPoller(Duration.ofSeconds(30), Duration.ofMillis(5))
                    .ignoreException(DamagedBlockException.class)
                    .until(() -> readBetween.apply(() -> {}) == 0);
            Files.delete(path);
            assertThat(readBetween.apply(() -> {})).isZero();
        }
    }

    @Test
    void oneRefusalObservesTheModificationTimesOfAllOpenFiles() throws IOException, InterruptedException {
        try (PartitionIndex index = openIndex()) {
            List<Object> expected = List.of(runQuery(index, 1), runQuery(index, 2));
            for (String fileName : List.of("s.rows", "s.keyword", "s.vec")) {
                Files.setLastModifiedTime(directory.resolve(fileName), FileTime.fromMillis(0));
            }
            assertThatThrownBy(() -> runQuery(index, 1)).hasMessageContaining("was modified");

            // Exceeds ModificationDetector.RESOLUTION_NANOS. Polling would hide further refusals.
            Thread.sleep(50);

            assertThat(List.of(runQuery(index, 1), runQuery(index, 2))).isEqualTo(expected);
        }
    }

    @Test
    void deleteDoesNotMissARowWithADamagedId() throws IOException {
        try (PartitionIndex index = openIndex()) {
            damageTarget("s.rows");
            List<Mutation> delete = createMutations(Operation.newBuilder().setIsDelete(true));
            assertThatThrownBy(() -> runOnNewThread(() -> index.applyMutations(delete, LAST_TS + 1)))
                    .hasMessageContaining("s.rows is damaged");
            assertThat(index.getAppliedTs()).isEqualTo(LAST_TS);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"s.rows", "s.keyword", "s.vec", "s.text"})
    void runMergeRefusesADamagedInput(String fileName) throws IOException {
        try (Segment input = Segment.openSegment(directory, segment, COMPONENTS)) {
            // The second merge then finds every block verified in the current epoch.
            assertThat(writer.writeRun("intact", List.of(input), 0, Retention.KEEP_ALL))
                    .isNotEmpty();
            flipBit(fileName, Files.size(directory.resolve(fileName)) / 2);
            assertThatThrownBy(() -> writer.writeRun("output", List.of(input), 0, Retention.KEEP_ALL))
                    .isInstanceOf(CorruptSegmentException.class)
                    .hasMessageContaining(fileName);
            assertThat(directory).isDirectoryNotContaining("glob:**/output*");
        }
    }

    /** The thread that opened a segment still has verified copies of some of its blocks. */
    private static void runOnNewThread(IORunnable action) throws Exception {
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            executor.submit(() -> {
                        action.run();
                        return true;
                    })
                    .get();
        }
    }

    private static List<Mutation> createMutations(Operation.Builder operation) {
        return List.of(new Mutation(LAST_TS + 1, 1, operation.setId(TARGET_ID).build()));
    }

    private PartitionIndex openIndex() throws IOException {
        PartitionIndex index = new PartitionIndex(
                directory,
                directory.resolve("runs"),
                new PartitionOptions(COMPONENTS, () -> Retention.KEEP_ALL, Runnable::run, Runnable::run, 16));
        index.installManifest(PartitionManifest.newBuilder()
                .setFlushedTs(LAST_TS)
                .addSegments(segment)
                .build());
        return index;
    }

    private static Object runQuery(PartitionIndex index, int query) {
        long snapshotTs = query % 3 == 0 ? LAST_TS / 2 : LAST_TS;
        try (PartitionSnapshot snapshot = index.acquireSnapshot(snapshotTs)) {
            return runQuery(snapshot, snapshotTs, query);
        }
    }

    /** The last query is a scan. The others alternate between the lanes, and together have every word. */
    private static Object runQuery(PartitionSnapshot snapshot, long snapshotTs, int query) {
        Random random = new Random(query * 0x9E3779B97F4A7C15L);
        ByteString text = ByteString.copyFromUtf8(IntStream.range(0, 5)
                .mapToObj(word -> "w" + (query / 2 * 5 + word))
                .collect(Collectors.joining(" ")));
        KeywordRequest.Builder keyword = KeywordRequest.newBuilder()
                .addAllTerms(Analyzer.listDistinctTokens(text))
                .setHitCount(500);
        VectorRequest.Builder vector = VectorRequest.newBuilder()
                .setVector(ByteString.copyFrom(Embedding.embedText(text)))
                .setHitCount(50)
                .setCollectionPartitionCount(1);
        if (random.nextBoolean()) {
            keyword.setFilter(RandomData.createFilter(random, 2));
            vector.setFilter(keyword.getFilter());
        }
        if (query == QUERY_COUNT - 1) {
            return snapshot.scanDocuments(
                    1, ScanRequest.newBuilder().setMaxDocumentCount(LAST_TS).build());
        }
        return query % 2 == 0
                ? KeywordSearch.searchHits(
                        List.of(snapshot.getSources(KeywordComponent.INSTANCE)), 1, snapshotTs, keyword.build())
                : VectorSearch.searchBatch(List.of(new VectorQuery(
                        List.of(snapshot.getSources(VectorComponent.INSTANCE)), 1, snapshotTs, vector.build())));
    }

    private void damageTarget(String fileName) throws IOException {
        ByteString marker = switch (fileName) {
            case "s.rows" -> TARGET_ID;
            case "s.text" -> TARGET_TEXT;
            default -> ByteString.copyFrom(Embedding.embedText(TARGET_TEXT));
        };
        flipBit(
                fileName,
                Files.readString(directory.resolve(fileName), ISO_8859_1).lastIndexOf(marker.toString(ISO_8859_1)));
    }

    private void flipBit(String fileName, long offset) throws IOException {
        try (RandomAccessFile file =
                new RandomAccessFile(directory.resolve(fileName).toFile(), "rw")) {
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(value ^ 1);
        }
    }
}
