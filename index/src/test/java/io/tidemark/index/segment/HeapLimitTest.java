package io.tidemark.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.index.keyword.KeywordComponent;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionOptions;
import io.tidemark.index.partition.PartitionSnapshot;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.stored.StoredTextComponent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeapLimitTest {
    private static final List<IndexComponent<?>> COMPONENTS =
            List.of(KeywordComponent.INSTANCE, StoredTextComponent.INSTANCE);

    @TempDir
    Path directory;

    @Test
    void readerSealsAHeadWithManyDistinctTermsAtOnce() throws IOException {
        String text = IntStream.range(0, 300_000).mapToObj(Integer::toHexString).collect(Collectors.joining(" "));
        Path runDirectory = directory.resolve("runs");
        // The background executors never run, as if they were busy.
        PartitionOptions options =
                new PartitionOptions(COMPONENTS, () -> new Retention(0, _ -> false), _ -> {}, _ -> {}, 1024);

        try (PartitionIndex index = new PartitionIndex(directory, runDirectory, options)) {
            index.applyMutations(List.of(new Mutation(1, 1, createUpsert(0, text))), 1);
            assertThat(runDirectory).isNotEmptyDirectory();

            index.applyMutations(List.of(new Mutation(2, 1, createUpsert(0, "edited"))), 2);
            ByteString id = createUpsert(0, "").getId();
            for (long snapshotTs = 1; snapshotTs <= 2; snapshotTs++) {
                try (PartitionSnapshot snapshot = index.acquireSnapshot(snapshotTs)) {
                    assertThat(snapshot.fetchDocument(1, id).getCommitTs()).isEqualTo(snapshotTs);
                }
            }
        }
    }

    @Test
    void smallPatchesOfLargeDocumentsBypassTheHead() throws IOException {
        String text = "refund ".repeat(50_000);
        PartitionOptions options =
                new PartitionOptions(COMPONENTS, () -> new Retention(0, _ -> false), _ -> {}, _ -> {}, 1024);
        List<Mutation> patches = new ArrayList<>();

        try (PartitionIndex index = new PartitionIndex(directory, directory.resolve("runs"), options)) {
            for (int id = 1; id <= 4; id++) {
                index.applyMutations(List.of(new Mutation(id, 1, createUpsert(id, text))), id);
                patches.add(new Mutation(
                        5, 1, createUpsert(id, "").toBuilder().setIsPatch(true).build()));
            }
            index.applyMutations(patches, 5);

            for (long snapshotTs = 4; snapshotTs <= 5; snapshotTs++) {
                try (PartitionSnapshot snapshot = index.acquireSnapshot(snapshotTs)) {
                    assertThat(snapshot.getSources(KeywordComponent.INSTANCE).sources())
                            .noneMatch(source -> source.rows() instanceof HeadRows);
                    StoredDocument document =
                            snapshot.fetchDocument(1, createUpsert(4, "").getId());
                    assertThat(document.getCommitTs()).isEqualTo(snapshotTs);
                    assertThat(document.getText().toStringUtf8()).isEqualTo(text);
                }
            }
        }
    }

    @Test
    void flushThatSpillsWritesTheSameFiles() throws IOException {
        Random random = new Random(1);
        int operationCount = 60_000;
        List<Mutation> mutations = new ArrayList<>();
        for (int commitTs = 1; commitTs <= operationCount; commitTs++) {
            Operation upsert = createUpsert(random.nextInt(20_000), "w" + random.nextInt(50) + " w" + commitTs);
            mutations.add(new Mutation(
                    commitTs,
                    1 + random.nextInt(2),
                    random.nextInt(5) == 0
                            ? upsert.toBuilder().clearText().setIsDelete(true).build()
                            : upsert));
        }
        Retention retention = new Retention(operationCount / 3, _ -> false);
        // Stored text is written in input order, so its bytes differ.
        List<IndexComponent<?>> components = List.of(KeywordComponent.INSTANCE);
        Path spillDirectory = directory.resolve("spilled");

        List<SegmentInfo> expected = new SegmentWriter(directory.resolve("on-heap"), components, 4, Long.MAX_VALUE)
                .flushMutations("s", mutations, 0, operationCount, retention);
        List<SegmentInfo> spilled = new SegmentWriter(spillDirectory, components, 4, 1)
                .flushMutations("s", mutations, 0, operationCount, retention);

        // A SegmentInfo has the size and the checksum of each file.
        assertThat(spilled).hasSize(2).isEqualTo(expected);
        assertThat(spillDirectory).isDirectoryNotContaining("glob:**-spill-*");
    }

    private static Operation createUpsert(int id, String text) {
        return Operation.newBuilder()
                .setId(ByteString.copyFromUtf8("d" + id))
                .setText(ByteString.copyFromUtf8(text))
                .build();
    }
}
