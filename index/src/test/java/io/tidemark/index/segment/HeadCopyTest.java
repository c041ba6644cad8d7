package io.tidemark.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.index.keyword.KeywordComponent;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionOptions;
import io.tidemark.index.partition.PartitionSnapshot;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.stored.StoredTextComponent;
import io.tidemark.index.vector.VectorComponent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class HeadCopyTest {
    private static final List<List<IndexComponent<?>>> LANES = List.of(
            List.of(KeywordComponent.INSTANCE, StoredTextComponent.INSTANCE), List.of(VectorComponent.INSTANCE));

    private final Random random = new Random(1);
    private final List<Mutation> log =
            LongStream.rangeClosed(1, 200).mapToObj(this::createMutation).toList();

    @ParameterizedTest
    @FieldSource("LANES")
    void copyWritesTheSameFilesAsAHeadOfTheLaterMutations(List<IndexComponent<?>> components, @TempDir Path directory)
            throws IOException {
        HeadSource copy = createHead(0, components).copyOperationsAfter(120);
        SegmentWriter writer = new SegmentWriter(directory, components);

        assertThat(writer.writeRun("run", List.of(copy), 0, Retention.KEEP_ALL))
                .isEqualTo(writer.writeRun("run", List.of(createHead(120, components)), 0, Retention.KEEP_ALL));
    }

    @Test
    void copyKeepsTheEndsFromNewerSources() {
        HeadSource head = createHead(0, List.of());
        log.forEach(mutation -> head.endLiveRow(ResolvedMutation.createKey(mutation), 300));
        HeadSource copy = head.copyOperationsAfter(120);

        assertThat(copy.mayHaveVisibleRows(299)).isTrue();
        assertThat(copy.mayHaveVisibleRows(300)).isFalse();
    }

    @Test
    void flushInsideASmallHeadWritesNoRun(@TempDir Path directory) throws IOException {
        PartitionOptions options =
                new PartitionOptions(LANES.getLast(), () -> Retention.KEEP_ALL, Runnable::run, Runnable::run, 1024);
        try (PartitionIndex index = new PartitionIndex(directory, directory.resolve("runs"), options)) {
            index.applyMutations(log.subList(0, 150), 150);
            index.installManifest(PartitionManifest.newBuilder()
                    .setFlushedTs(120)
                    .addAllSegments(new SegmentWriter(directory, LANES.getLast())
                            .flushMutations("segment", log.subList(0, 120), 0, 120, Retention.KEEP_ALL))
                    .build());
            index.applyMutations(log, 200);

            assertThat(directory.resolve("runs")).doesNotExist();
            assertThat(index.countDeltaOperations()).isEqualTo(80);
            try (PartitionSnapshot snapshot = index.acquireSnapshot(200)) {
                assertThat(snapshot.getSources(VectorComponent.INSTANCE).sources())
                        .hasSize(2);
            }
        }
    }

    private HeadSource createHead(int afterTs, List<IndexComponent<?>> components) {
        HeadSource head = new HeadSource("head", afterTs, components);
        log.stream()
                .skip(afterTs)
                .forEach(mutation -> head.appendMutation(ResolvedMutation.resolveMutation(mutation, List.of())));
        return head;
    }

    /** The collections differ in their analyzers, and the last has client vectors. */
    private Mutation createMutation(long commitTs) {
        int collectionId = 1 + random.nextInt(3);
        Operation.Builder operation = Operation.newBuilder()
                .setId(ByteString.copyFromUtf8("d" + random.nextInt(30)))
                .setIsDelete(random.nextInt(5) == 0)
                .setAnalyzerValue(collectionId % 2)
                .setText(ByteString.copyFromUtf8("printers running " + random.nextInt(20)));
        if (collectionId == 3) {
            operation.setVectorDimensionCount(1).setVector(ByteString.copyFrom(new byte[] {0, 0, (byte) commitTs, 63}));
        }
        return new Mutation(
                commitTs, collectionId, (random.nextBoolean() ? operation.setVersion(commitTs) : operation).build());
    }
}
