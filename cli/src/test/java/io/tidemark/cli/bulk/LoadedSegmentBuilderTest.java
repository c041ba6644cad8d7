package io.tidemark.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.keyword.KeywordComponent;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.ResolvedMutation;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.RowSource;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.index.vector.VectorComponent;
import io.tidemark.indexer.store.SegmentCache;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadedSegmentBuilderTest {
    private static final int ROW_COUNT = 3000;
    private static final Collection COLLECTION =
            Collection.newBuilder().setId(1).setCreatedTs(ROW_COUNT).build();

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 40, 2500})
    void segmentHasTheStateThatTheSameWritesLeave(int idCount) throws IOException, InterruptedException {
        Random random = new Random(idCount);
        List<Mutation> writes = LongStream.rangeClosed(1, ROW_COUNT)
                .mapToObj(ts -> new Mutation(ts, 1, generateOperation(idCount, random)))
                .toList();
        SegmentInfo flushed = new SegmentWriter(directory, SegmentCache.COMPONENTS, Integer.MAX_VALUE)
                .flushMutations("flushed", writes, 0, ROW_COUNT, Retention.KEEP_ALL)
                .getFirst();

        List<Mutation> shuffled = new ArrayList<>(writes);
        Collections.shuffle(shuffled, random);
        LocalChunkExchange exchange = new LocalChunkExchange(directory, 1);
        ShuffleBuffer buffer = new ShuffleBuffer(0, 1);
        for (List<Mutation> rows : Lists.partition(shuffled, 173)) {
            for (Mutation row : rows) {
                buffer.addRow(0, row.commitTs(), row.commitTs(), row.operation());
            }
            exchange.writeChunks(0, buffer);
        }
        try (TaskPool pool = new TaskPool("test", 3)) {
            SegmentInfo loaded = new LoadedSegmentBuilder(COLLECTION, directory, pool, new TaskProgress())
                    .buildSegment("loaded", exchange.fetchChunks(0, List.of()), 40_000)
                    .getFirst();
            assertThat(describeKeys(loaded, writes)).isEqualTo(describeKeys(flushed, writes));
        }
        assertThat(directory).isDirectoryNotContaining("glob:**/{loaded,chunks}-*");
    }

    @Test
    void parallelMergeIntoListOrderWritesTheSameBytes() throws IOException {
        SegmentWriter writer = new SegmentWriter(
                directory, List.of(KeywordComponent.INSTANCE, new VectorComponent(/* minListRowCount= */ 50_000)));
        List<SegmentInfo> parts = new ArrayList<>();
        for (String name : List.of("a", "b")) {
            List<Mutation> rows = IntStream.range(0, 34_000)
                    .mapToObj(row -> ByteString.copyFromUtf8(name + row))
                    .map(id -> new Mutation(
                            1, 1, Operation.newBuilder().setId(id).setText(id).build()))
                    .toList();
            parts.addAll(writer.flushMutations(name, rows, 0, 1, Retention.KEEP_ALL));
        }
        MergePolicy.Merge merge = new MergePolicy.Merge(parts, true);
        assertThat(writer.mergeSegments("parallel", merge, Retention.KEEP_ALL, new MergeThreads(3))
                        .getFirst()
                        .getFilesList())
                .isEqualTo(writer.mergeSegments("serial", merge, Retention.KEEP_ALL)
                        .getFirst()
                        .getFilesList());
    }

    /** The ids include prefixes of others, bytes above 127 and the longest length. */
    private static Operation generateOperation(int idCount, Random random) {
        int document = random.nextInt(idCount);
        String id = document == 1
                ? "x".repeat(Limits.MAX_ID_BYTES)
                : Integer.toString(document, 3).replace('2', 'é');
        Operation.Builder operation = Operation.newBuilder().setId(ByteString.copyFromUtf8(id));
        if (random.nextInt(3) != 0) {
            operation.setVersion(random.nextInt(50) == 0 ? Long.MAX_VALUE : random.nextInt(4));
        }
        return (random.nextInt(4) == 0
                        ? operation.setIsDelete(true)
                        : operation.setText(ByteString.copyFromUtf8("w" + document)))
                .build();
    }

    /** A commit_ts identifies its write. */
    private List<String> describeKeys(SegmentInfo info, List<Mutation> writes) throws IOException {
        try (Segment segment = Segment.openSegment(directory, info, SegmentCache.COMPONENTS)) {
            return writes.stream()
                    .map(ResolvedMutation::createKey)
                    .distinct()
                    .map(key -> {
                        int row = segment.findVisibleRow(key, ROW_COUNT);
                        return (row < 0 ? 0 : segment.getRows().getCommitTs(row)) + " "
                                + RowSource.findVersion(List.of(segment), key, ROW_COUNT);
                    })
                    .toList();
        }
    }
}
