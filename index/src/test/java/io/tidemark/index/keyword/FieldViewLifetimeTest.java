package io.tidemark.index.keyword;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.TextFields;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.Texts;
import io.tidemark.index.io.ProtectedRead;
import io.tidemark.index.io.ResidentMemory;
import io.tidemark.index.keyword.block.Block;
import io.tidemark.index.keyword.segment.FieldViews;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionOptions;
import io.tidemark.index.partition.PartitionSnapshot;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.Rows;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens segments that are large enough to prepare the field views of recent searches. */
class FieldViewLifetimeTest {
    private static final int ROW_COUNT = 20_000;
    private static final int FIELD_MASK = 0b01;
    private static final List<IndexComponent<?>> COMPONENTS = List.of(KeywordComponent.INSTANCE);
    private static final Statistics EXPECTED = Statistics.newBuilder()
            .setDocumentCount(ROW_COUNT)
            .setTotalLength(
                    3L * IntStream.range(0, ROW_COUNT).map(row -> 1 + row % 50).sum())
            .addDocumentFrequencies(ROW_COUNT)
            .build();

    @TempDir
    Path directory;

    private final long originalBudgetBytes = ResidentMemory.getBudgetBytes();
    private SegmentInfo segment;

    @BeforeEach
    void writeSegment() throws IOException {
        List<Mutation> mutations = IntStream.range(0, ROW_COUNT)
                .mapToObj(row -> new Mutation(
                        1,
                        1,
                        Operation.newBuilder()
                                .setId(ByteString.copyFromUtf8("t-" + row))
                                .setText(TextFields.encodeFields(List.of(
                                        createField(0, 3, "a ".repeat(1 + row % 50)), createField(1, 1, "b"))))
                                .build()))
                .toList();
        segment = new SegmentWriter(directory, COMPONENTS)
                .flushMutations("s", mutations, 0, 1, Retention.KEEP_ALL)
                .getFirst();
        FieldViews.recordSearch(1, FIELD_MASK);
    }

    @AfterEach
    void restoreBudget() {
        ResidentMemory.setBudgetBytes(originalBudgetBytes);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1L << 40})
    void opensASegmentAfterASearchOfSomeFields(long budgetBytes) throws IOException {
        ResidentMemory.setBudgetBytes(budgetBytes);
        try (PartitionIndex index = openIndex()) {
            assertThat(computeStatistics(index)).isEqualTo(EXPECTED);
        }
    }

    @Test
    void viewThatIsPreparedDuringEvictionHasExactLengths() throws IOException {
        Random random = new Random(1);
        for (int round = 0; round < Integer.getInteger("keyword.seedCount", 100); round++) {
            ResidentMemory.setBudgetBytes(1L << 40);
            long delayNanos = random.nextLong(3_000_000);
            CompletableFuture<Void> eviction = CompletableFuture.runAsync(() -> {
                LockSupport.parkNanos(delayNanos);
                ResidentMemory.setBudgetBytes(0);
                ResidentMemory.enforceBudget();
            });
            try (PartitionIndex index = openIndex()) {
                assertThat(computeStatistics(index)).isEqualTo(EXPECTED);
            } finally {
                eviction.join();
            }
        }
    }

    @Test
    void closedSegmentIsGarbageAlthoughItHadAView() throws IOException {
        WeakReference<Rows> rows = searchAndCloseSegment();
        System.gc();
        assertThat(rows.refersTo(null)).isTrue();
    }

    private WeakReference<Rows> searchAndCloseSegment() throws IOException {
        try (var _ = ProtectedRead.beginRead();
                Segment opened = Segment.openSegment(directory, segment, COMPONENTS)) {
            Block view = opened.getIndex(KeywordComponent.INSTANCE)
                    .listBlocks(1)
                    .getFirst()
                    .selectFields(FIELD_MASK);
            assertThat(view.sumLengths(ROW_COUNT)).isEqualTo(EXPECTED.getTotalLength());
            return new WeakReference<>(view.rows);
        }
    }

    private PartitionIndex openIndex() throws IOException {
        PartitionIndex index = new PartitionIndex(
                directory,
                directory.resolve("runs"),
                new PartitionOptions(COMPONENTS, () -> Retention.KEEP_ALL, Runnable::run, Runnable::run, 16));
        index.installManifest(PartitionManifest.newBuilder()
                .setFlushedTs(1)
                .addSegments(segment)
                .build());
        return index;
    }

    private static Statistics computeStatistics(PartitionIndex index) {
        try (PartitionSnapshot snapshot = index.acquireSnapshot(1)) {
            return KeywordSearch.computeStatistics(
                    List.of(snapshot.getSources(KeywordComponent.INSTANCE)),
                    1,
                    1,
                    List.of(ByteString.copyFromUtf8("a")),
                    FIELD_MASK);
        }
    }

    static Texts.Entry createField(int number, int weight, String text) {
        return Texts.Entry.newBuilder()
                .setName("field" + number)
                .setNumber(number)
                .setWeight(weight)
                .setText(ByteString.copyFromUtf8(text))
                .build();
    }
}
