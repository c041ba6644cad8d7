package io.tidemark.index.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.SegmentInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Heads and merges are bounded by bytes as well as by operations. */
class DeltaSizeLimitTest {
    private static final int HEAD_OPERATION_LIMIT = 1024;
    /** Below the size that starts a backlog. */
    private static final int LARGE_DOCUMENT_BYTES = 128 << 10;

    private final Random random = new Random(1);
    private PartitionFixture fixture;

    @AutoClose
    private PartitionIndex index;

    @BeforeEach
    void openIndex(@TempDir Path directory) throws IOException {
        fixture = new PartitionFixture(directory);
        index = fixture.openIndex(Runnable::run, Runnable::run, HEAD_OPERATION_LIMIT);
    }

    @Test
    void headOfFewLargeDocumentsIsSealed() throws IOException {
        applyUpserts(33, LARGE_DOCUMENT_BYTES);

        assertThat(fixture.recordedRuns).extracting(SegmentInfo::getRowCount).containsExactly(32);
    }

    @Test
    void headAboveItsShareOfTheHeapIsSealedWithoutAnotherWrite() throws IOException {
        index.limitHeadHeap(8 * LARGE_DOCUMENT_BYTES);
        applyUpserts(1, LARGE_DOCUMENT_BYTES);
        assertThat(fixture.recordedRuns).isEmpty();

        applyUpserts(7, LARGE_DOCUMENT_BYTES);

        assertThat(fixture.recordedRuns).extracting(SegmentInfo::getRowCount).containsExactly(8);
    }

    @Test
    void smallWritesDoNotRewriteALargeDocument() throws IOException {
        applyUpserts(1, 24 << 20);
        SegmentInfo largeRun = fixture.recordedRuns.getFirst();

        applyUpserts(HEAD_OPERATION_LIMIT + 1, 4);

        assertThat(fixture.recordedRuns).hasSize(2).startsWith(largeRun);
    }

    private void applyUpserts(int count, int vectorBytes) throws IOException {
        byte[] vector = new byte[vectorBytes];
        for (int number = 0; number < count; number++) {
            random.nextBytes(vector);
            long commitTs = index.getAppliedTs() + 1;
            Operation upsert = Operation.newBuilder()
                    .setId(ByteString.copyFromUtf8("d" + commitTs))
                    .setVector(ByteString.copyFrom(vector))
                    .build();
            index.applyMutations(List.of(new Mutation(commitTs, 1, upsert)), commitTs);
        }
    }
}
