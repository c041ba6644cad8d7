package io.tidemark.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.stored.StoredTextComponent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentRebuildTest {
    private static final List<IndexComponent<?>> COMPONENTS = List.of(StoredTextComponent.INSTANCE);
    private static final int MUTATION_COUNT = 50_000;

    @TempDir
    Path directory;

    /** Half of the mutations are of one key, which therefore spans several batches and spilled runs. */
    @Test
    void keepsTheVersionsOfOrdinaryAndHistorySegmentsAcrossSpills() throws IOException {
        Random random = new Random(1);
        List<Mutation> mutations = new ArrayList<>();
        for (int commitTs = 1; commitTs <= MUTATION_COUNT; commitTs++) {
            int document = random.nextBoolean() ? 0 : random.nextInt(MUTATION_COUNT);
            Operation.Builder operation = Operation.newBuilder().setId(ByteString.copyFromUtf8("d" + document));
            if (random.nextInt(10) == 0) {
                operation.setIsDelete(true);
            } else {
                operation.setText(ByteString.copyFromUtf8("text at " + commitTs));
            }
            if (random.nextBoolean()) {
                operation.setVersion(commitTs);
            }
            mutations.add(new Mutation(commitTs, 1 + document % 2, operation.build()));
        }
        List<SegmentInfo> originals = new SegmentWriter(directory, COMPONENTS)
                .flushMutations("original", mutations, 0, MUTATION_COUNT, Retention.KEEP_ALL);
        assertThat(originals).hasSize(2);
        SegmentWriter spillingWriter = new SegmentWriter(directory, COMPONENTS, 1, 1);
        for (SegmentInfo original : originals) {
            List<Mutation> expected = decodeSegment(original);
            SegmentInfo rebuilt = Iterables.getOnlyElement(spillingWriter.rebuildSegment(
                    "rebuilt",
                    new MergePolicy.Merge(List.of(original), false),
                    expected.iterator(),
                    Retention.KEEP_ALL));
            assertThat(rebuilt.toBuilder().clearName().clearFiles().build())
                    .isEqualTo(original.toBuilder().clearName().clearFiles().build());
            assertThat(decodeSegment(rebuilt)).isEqualTo(expected);
        }
    }

    private List<Mutation> decodeSegment(SegmentInfo info) throws IOException {
        try (Segment segment = Segment.openSegment(directory, info, COMPONENTS)) {
            return ImmutableList.copyOf(SegmentDecoder.decodeMutations(segment));
        }
    }
}
