package io.tidemark.index.keyword;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Operation;
import io.tidemark.index.io.MemoryReader;
import io.tidemark.index.io.ProtectedRead;
import io.tidemark.index.io.ResidentContent;
import io.tidemark.index.io.ResidentMemory;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionOptions;
import io.tidemark.index.partition.PartitionSnapshot;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.stored.StoredTextComponent;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches that read the stored text or the attributes of every row. */
class LongSearchTest {
    private static final int ROW_COUNT = 2_000;

    @TempDir
    Path directory;

    private final long originalBudgetBytes = ResidentMemory.getBudgetBytes();

    @AfterEach
    void restoreBudget() {
        ResidentMemory.setBudgetBytes(originalBudgetBytes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sortByLongStringsEndsAtItsTimeout(boolean isSealed) throws IOException {
        KeywordRequest.Builder request = NaiveScorer.createRequest(10, List.of("a"));
        request.getSortBuilder().setField("link");
        AtomicInteger checkCount = new AtomicInteger();
        try (PartitionIndex index = createIndex(isSealed)) {
            assertThatThrownBy(() -> searchHits(index, request, () -> checkCount.incrementAndGet() > 5))
                    .isInstanceOfSatisfying(
                            TidemarkException.class,
                            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.DEADLINE_EXCEEDED));
        }
    }

    /** The search scores its hits last, so they show whether its postings have outlasted the eviction. */
    @Test
    void otherReadsAndEvictionProceedDuringASearch() throws IOException {
        KeywordRequest.Builder request =
                NaiveScorer.createRequest(ROW_COUNT, List.of("a", "b")).setReturnsMatchCount(true);
        request.getConditionsBuilder().addRequiredPhrasesBuilder().addAllTokens(request.getTermsList());
        MemorySegment otherFile = ResidentContent.openBytes(new byte[1 << 20]);
        try (PartitionIndex index = createIndex(/* isSealed= */ true)) {
            Hits expected = searchHits(index, request, () -> false);
            ResidentMemory.setBudgetBytes(0);
            List<CompletableFuture<Void>> reads = new ArrayList<>();
            Hits hits = searchHits(index, request, () -> {
                if (reads.isEmpty() || reads.getLast().isDone()) {
                    reads.add(CompletableFuture.runAsync(() -> loadFile(otherFile)));
                }
                LockSupport.parkNanos(reads.size() <= 3 ? 2_000_000 : 0);
                return false;
            });
            reads.forEach(CompletableFuture::join);
            assertThat(reads).hasSizeGreaterThan(3);
            assertThat(hits).isEqualTo(expected);
            assertThat(hits.getIdsCount()).isEqualTo(ROW_COUNT);
        }
    }

    private static void loadFile(MemorySegment file) {
        try (var _ = ProtectedRead.beginRead()) {
            MemoryReader.forMemory(file).loadRange(file, 0, file.byteSize());
        }
    }

    private PartitionIndex createIndex(boolean isSealed) throws IOException {
        PartitionIndex index = new PartitionIndex(
                directory,
                directory.resolve("runs"),
                new PartitionOptions(
                        List.of(KeywordComponent.INSTANCE, StoredTextComponent.INSTANCE),
                        () -> Retention.KEEP_ALL,
                        Runnable::run,
                        Runnable::run,
                        isSealed ? ROW_COUNT : 2 * ROW_COUNT));
        // The last write seals a full head, and is after the searched snapshot.
        for (int row = 1; row <= ROW_COUNT + 1; row++) {
            Attributes.Builder attributes = Attributes.newBuilder();
            attributes.addEntriesBuilder().setName("link").getValueBuilder().setStringValue("u".repeat(600) + row);
            Operation upsert = Operation.newBuilder()
                    .setId(ByteString.copyFromUtf8("t-" + row))
                    .setText(ByteString.copyFromUtf8("a b ".repeat(1 + row % 7) + " ".repeat(1_000)))
                    .setAttributes(attributes.build().toByteString())
                    .build();
            index.applyMutations(List.of(new Mutation(row, 1, upsert)), row);
        }
        try (PartitionSnapshot snapshot = index.acquireSnapshot(ROW_COUNT)) {
            assertThat(snapshot.getSources(KeywordComponent.INSTANCE).sources())
                    .anyMatch(source -> (source.index() instanceof SegmentIndex) == isSealed
                            && source.rows().getRowCount() >= ROW_COUNT);
        }
        return index;
    }

    private static Hits searchHits(PartitionIndex index, KeywordRequest.Builder request, BooleanSupplier isAbandoned) {
        try (PartitionSnapshot snapshot = index.acquireSnapshot(ROW_COUNT)) {
            return KeywordSearch.searchHits(
                    List.of(snapshot.getSources(KeywordComponent.INSTANCE)),
                    1,
                    ROW_COUNT,
                    request.build(),
                    isAbandoned,
                    _ -> {});
        }
    }
}
