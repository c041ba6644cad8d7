package io.tidemark.index.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.ScanRequest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.keyword.KeywordComponent;
import io.tidemark.index.keyword.KeywordSearch;
import io.tidemark.index.segment.CorruptSegmentException;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.stored.StoredTextComponent;
import io.tidemark.index.vector.VectorComponent;
import io.tidemark.index.vector.VectorQuery;
import io.tidemark.index.vector.VectorSearch;
import io.tidemark.text.Analyzer;
import io.tidemark.text.Embedding;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages each file of a segment at random. {@code -Dtidemark.seedCount=N} runs more seeds. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SegmentFuzzTest {
    private static final List<IndexComponent<?>> COMPONENTS =
            List.of(KeywordComponent.INSTANCE, VectorComponent.INSTANCE, StoredTextComponent.INSTANCE);
    private static final int SEED_COUNT = Integer.getInteger("tidemark.seedCount", 300);
    private static final int LAST_TS = 400;
    private static final long FLOAT_COLLECTION_ID = 2;
    private static final int DIMENSION_COUNT = 8;
    private static final ByteString QUERY = ByteString.copyFromUtf8("d1 d2 at 17");

    @TempDir
    Path directory;

    private SegmentInfo segment;

    @BeforeEach
    void writeSegment() throws IOException {
        Random random = new Random(1);
        List<Mutation> mutations = new ArrayList<>();
        for (int commitTs = 1; commitTs <= LAST_TS; commitTs++) {
            Mutation mutation =
                    RandomData.createConditionalMutation(random, commitTs, 1 + commitTs % 2, "d" + random.nextInt(99));
            Operation.Builder operation = mutation.operation().toBuilder().clearVector();
            if (mutation.collectionId() == FLOAT_COLLECTION_ID) {
                operation.setVectorDimensionCount(DIMENSION_COUNT).setVector(createVector(random));
            }
            mutations.add(new Mutation(commitTs, mutation.collectionId(), operation.build()));
        }
        segment = new SegmentWriter(directory, COMPONENTS)
                .flushMutations("s", mutations, 0, LAST_TS, Retention.KEEP_ALL)
                .getFirst();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void everyDamageIsReportedWithItsFile(int fileIndex) throws IOException {
        Path file = getPath(fileIndex);
        byte[] original = Files.readAllBytes(file);
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Files.write(file, damageBytes(original, seed));
            assertThatThrownBy(() ->
                            Segment.openSegment(directory, segment, COMPONENTS).close())
                    .as("seed %d", seed)
                    .isInstanceOf(CorruptSegmentException.class)
                    .hasMessageContaining(file.toString());
        }
    }

    /** Only a faulty writer produces such a file. It can give wrong answers, but must not stop the process. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void damageWithAMatchingChecksumCausesNoCrashOrHang(int fileIndex) throws IOException {
        Path file = getPath(fileIndex);
        byte[] original = Files.readAllBytes(file);
        int readCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            byte[] content = damageBytes(original, seed);
            CRC32 crc = new CRC32();
            crc.update(content, 0, content.length - Long.BYTES);
            ByteBuffer.wrap(content).putLong(content.length - Long.BYTES, crc.getValue());
            Files.write(file, content);
            SegmentInfo.Builder damaged = segment.toBuilder();
            damaged.getFilesBuilder(fileIndex).setSizeBytes(content.length).setChecksum(crc.getValue());
            try {
                readCount += readSegment(damaged.build(), new Random(seed)) ? 1 : 0;
            } catch (IOException refusal) {
                assertThat(refusal)
                        .as("seed %d", seed)
                        .hasMessageMatching("(?s).*(is corrupt|has format version|Unicode).*");
            } catch (OutOfMemoryError error) {
                throw new AssertionError("Seed " + seed + " exhausted the heap", error);
            }
        }
        assertThat(readCount).isBetween(1, SEED_COUNT - 1);
    }

    /** Returns false if a query or a merge failed. Opening may throw only {@link IOException}. */
    private boolean readSegment(SegmentInfo info, Random random) throws IOException {
        PartitionOptions options =
                new PartitionOptions(COMPONENTS, () -> Retention.KEEP_ALL, Runnable::run, Runnable::run, 16);
        try (PartitionIndex index = new PartitionIndex(directory, directory.resolve("runs"), options)) {
            index.installManifest(PartitionManifest.newBuilder()
                    .setFlushedTs(LAST_TS)
                    .addSegments(info)
                    .build());
            long snapshotTs = random.nextBoolean() ? LAST_TS : random.nextInt(1, LAST_TS);
            try (PartitionSnapshot snapshot = index.acquireSnapshot(snapshotTs)) {
                runQueries(snapshot, snapshotTs, random);
                new SegmentWriter(directory, COMPONENTS)
                        .mergeSegments("merged", new MergePolicy.Merge(List.of(info), true), Retention.KEEP_ALL);
                return true;
            } catch (RuntimeException | AssertionError _) {
                return false;
            }
        }
    }

    private static void runQueries(PartitionSnapshot snapshot, long snapshotTs, Random random) {
        long collectionId = random.nextInt(1, 3);
        KeywordRequest.Builder keyword = KeywordRequest.newBuilder()
                .addAllTerms(Analyzer.listDistinctTokens(QUERY))
                .setHitCount(10);
        VectorRequest.Builder vector = VectorRequest.newBuilder()
                .setVector(ByteString.copyFrom(Embedding.embedText(QUERY)))
                .setHitCount(10)
                .setCollectionPartitionCount(1);
        if (collectionId == FLOAT_COLLECTION_ID) {
            vector.clearVector().setFloatVector(createVector(random));
        }
        if (random.nextBoolean()) {
            keyword.setFilter(RandomData.createFilter(random, 2));
            vector.setFilter(keyword.getFilter());
        }
        KeywordSearch.searchHits(
                List.of(snapshot.getSources(KeywordComponent.INSTANCE)), collectionId, snapshotTs, keyword.build());
        VectorSearch.searchBatch(List.of(new VectorQuery(
                List.of(snapshot.getSources(VectorComponent.INSTANCE)), collectionId, snapshotTs, vector.build())));
        snapshot.scanDocuments(
                collectionId, ScanRequest.newBuilder().setMaxDocumentCount(1000).build());
    }

    private static ByteString createVector(Random random) {
        ByteBuffer components =
                ByteBuffer.allocate(Float.BYTES * DIMENSION_COUNT).order(ByteOrder.LITTLE_ENDIAN);
        while (components.hasRemaining()) {
            components.putFloat((float) random.nextGaussian());
        }
        return ByteString.copyFrom(components.flip());
    }

    /** Returns other bytes: truncated, extended, or with a few overwritten, often in the headers and tables at the ends. */
    private static byte[] damageBytes(byte[] original, int seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        if (random.nextInt(10) == 0) {
            int length = random.nextInt(Long.BYTES, 2 * original.length);
            return Arrays.copyOf(original, length == original.length ? length + 1 : length);
        }
        byte[] content = original.clone();
        while (Arrays.equals(content, original)) {
            int start = switch (random.nextInt(4)) {
                case 0 -> random.nextInt(160);
                case 1 -> content.length - 1 - random.nextInt(320);
                default -> random.nextInt(content.length);
            };
            int end = Math.min(content.length, start + (1 << random.nextInt(7)));
            int pattern = random.nextInt(4);
            for (int index = start; index < end; index++) {
                content[index] = (byte) (pattern == 0 ? 0 : pattern == 1 ? 0x7F : random.nextInt());
            }
        }
        return content;
    }

    private Path getPath(int fileIndex) {
        return directory.resolve(SegmentFiles.getFileName(segment, segment.getFiles(fileIndex)));
    }
}
