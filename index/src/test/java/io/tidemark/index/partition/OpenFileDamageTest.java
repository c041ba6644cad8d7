package io.tidemark.index.partition;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.io.DamagedBlockException;
import io.tidemark.index.io.ResidentFile;
import io.tidemark.index.segment.CorruptSegmentException;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.vector.VectorComponent;
import io.tidemark.index.vector.VectorQuery;
import io.tidemark.index.vector.VectorSearch;
import io.tidemark.text.Embedding;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages the files of a segment after it was verified and opened. */
class OpenFileDamageTest extends OpenSegmentFixture {
    @ParameterizedTest
    @ValueSource(strings = {"s.rows", "s.keyword", "s.vec"})
    void noQueryUsesABlockThatChangedAfterItsVerification(String fileName) throws IOException {
        Random random = new Random(3);
        int refusalCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            long offset = random.nextLong(Files.size(directory.resolve(fileName)));
            try (PartitionIndex index = openIndex();
                    PartitionSnapshot snapshot = index.acquireSnapshot(LAST_TS)) {
                List<Object> expected = IntStream.range(0, QUERY_COUNT - 1)
                        .mapToObj(query -> runQuery(snapshot, LAST_TS, query))
                        .toList();
                flipBit(fileName, offset);
                try { // The first pass finds the blocks resident.
                    for (int pass = 0; pass < 2; pass++) {
                        for (int query = 0; query < expected.size(); query++) {
                            assertThat(runQuery(snapshot, LAST_TS, query))
                                    .withFailMessage("Query %d is wrong after a bit flip at offset %d", query, offset)
                                    .isEqualTo(expected.get(query));
                        }
                        evictAllBlocks();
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
            expected = runAllQueries(index);
        }
        Random random = new Random(2);
        int refusalCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            long offset = random.nextLong(Files.size(directory.resolve(fileName)));
            int firstQuery = random.nextInt(QUERY_COUNT);
            try (PartitionIndex index = openIndex()) {
                // Blocks that were verified before the damage must be verified again after their eviction.
                assertThat(runQuery(index, firstQuery)).isEqualTo(expected.get(firstQuery));
                flipBit(fileName, offset);
                evictAllBlocks();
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
            assertThatThrownBy(() -> writer.flushMutations(
                            "output", patch, LAST_TS, LAST_TS + 1, Retention.KEEP_ALL, List.of(older)))
                    .hasMessageContaining(fileName + " is damaged");
        }
    }

    @Test
    void searchDetectsDamageWithinOneSnapshot() throws IOException {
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
    void touchedAndDeletedFilesStillAnswer() throws IOException {
        try (PartitionIndex index = openIndex()) {
            List<Object> expected = runAllQueries(index);
            for (ResidentFile file : index.listOpenFiles()) {
                Files.setLastModifiedTime(file.getPath(), FileTime.fromMillis(0));
                Files.delete(file.getPath());
            }
            evictAllBlocks();
            assertThat(runAllQueries(index)).isEqualTo(expected);
        }
    }

    @Test
    void deleteDoesNotMissARowWithADamagedId() throws IOException {
        try (PartitionIndex index = openIndex()) {
            damageTarget("s.rows");
            List<Mutation> delete = createMutations(Operation.newBuilder().setIsDelete(true));
            assertThatThrownBy(() -> index.applyMutations(delete, LAST_TS + 1))
                    .hasMessageContaining("s.rows is damaged");
            assertThat(index.getAppliedTs()).isEqualTo(LAST_TS);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"s.rows", "s.keyword", "s.vec", "s.text"})
    void runMergeRefusesADamagedInput(String fileName) throws IOException {
        try (Segment input = Segment.openSegment(directory, segment, COMPONENTS)) {
            SegmentInfo expected = writer.writeRun("intact", List.of(input), 0, Retention.KEEP_ALL)
                    .getFirst();
            flipBit(fileName, Files.size(directory.resolve(fileName)) / 2);
            // Stored text is never resident.
            if (!fileName.equals("s.text")) {
                assertThat(writer.writeRun("resident", List.of(input), 0, Retention.KEEP_ALL)
                                .getFirst()
                                .getFilesList())
                        .isEqualTo(expected.getFilesList());
            }
            evictAllBlocks();
            assertThatThrownBy(() -> writer.writeRun("output", List.of(input), 0, Retention.KEEP_ALL))
                    .isInstanceOf(CorruptSegmentException.class)
                    .hasMessageContaining(fileName);
            assertThat(directory).isDirectoryNotContaining("glob:**/output*");
        }
    }

    private static List<Mutation> createMutations(Operation.Builder operation) {
        return List.of(new Mutation(LAST_TS + 1, 1, operation.setId(TARGET_ID).build()));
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
        evictAllBlocks();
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
