package io.tidemark.index.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.Rows;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.lucene.store.IndexOutput;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A request of two upserts fails after its first one, as a patch does that reads a damaged block. */
class PartialRequestTest {
    private static final long REQUEST_TS = 3;
    private static final ByteString FAILING_ID = ByteString.copyFromUtf8("failing");
    private static final List<Mutation> REQUEST =
            List.of(createUpsert(REQUEST_TS, "applied"), createUpsert(REQUEST_TS, FAILING_ID.toStringUtf8()));

    private final List<SegmentInfo> recordedRuns = new ArrayList<>();
    private final List<Runnable> backlogTasks = new ArrayList<>();
    private boolean isFailing = true;
    private PartitionIndex index;

    @BeforeEach
    void failRequest(@TempDir Path directory) throws IOException {
        index = new PartitionIndex(
                directory,
                directory.resolve("runs"),
                new PartitionOptions(
                        List.of(new FailingComponent()),
                        () -> Retention.KEEP_ALL,
                        Runnable::run,
                        Runnable::run,
                        Runnable::run,
                        _ -> backlogTasks::add,
                        16),
                (_, runs) -> recordedRuns.addAll(runs));
        index.applyMutations(
                List.of(new Mutation(1, 2, createUpsert(1, "deferred").operation())), 1, Set.of(2L));
        assertThatThrownBy(() -> index.applyMutations(REQUEST, REQUEST_TS)).hasMessage("injected");
        isFailing = false;
    }

    @AfterEach
    void closeIndex() {
        index.close();
    }

    @Test
    void sealNeitherServesNorRecordsThePartialRequest() {
        // The task of another collection's backlog freezes and seals the head.
        assertThat(backlogTasks).hasSize(1);
        backlogTasks.getFirst().run();

        assertThat(index.getAppliedTs()).isLessThan(REQUEST_TS);
        assertThat(recordedRuns).allMatch(run -> run.getThroughTs() < REQUEST_TS);
    }

    @Test
    void repeatedCallIsRefused() {
        assertThatThrownBy(() -> index.applyMutations(REQUEST, REQUEST_TS))
                .isInstanceOf(TidemarkException.class)
                .hasMessageContaining("commit_ts " + REQUEST_TS);
    }

    private static Mutation createUpsert(long commitTs, String id) {
        return new Mutation(
                commitTs,
                1,
                Operation.newBuilder().setId(ByteString.copyFromUtf8(id)).build());
    }

    private final class FailingComponent implements IndexComponent<Rows> {
        @Override
        public String getFileExtension() {
            return "failing";
        }

        @Override
        public int getFormatVersion() {
            return 1;
        }

        @Override
        public Head<Rows> createHead(Rows rows) {
            return new Head<>() {
                @Override
                public void appendRow(long collectionId, Operation upsert) {
                    if (isFailing && upsert.getId().equals(FAILING_ID)) {
                        throw new IllegalStateException("injected");
                    }
                }

                @Override
                public Rows getIndex() {
                    return rows;
                }
            };
        }

        @Override
        public void writeSegment(Rows rows, List<Input<Rows>> inputs, IndexOutput output) {}

        @Override
        public Rows openSegment(Rows rows, MemorySegment body) {
            return rows;
        }
    }
}
