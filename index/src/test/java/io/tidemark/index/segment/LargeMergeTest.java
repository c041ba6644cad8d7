package io.tidemark.index.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.keyword.KeywordComponent;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.stored.StoredTextComponent;
import io.tidemark.index.vector.VectorComponent;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeMergeTest {
    private static final List<IndexComponent<?>> COMPONENTS =
            List.of(KeywordComponent.INSTANCE, VectorComponent.INSTANCE, StoredTextComponent.INSTANCE);
    private static final Retention RETENTION = new Retention(0, _ -> false);
    private static final int ROW_COUNT = 1_200_000;
    private static final int FLUSH_ROW_COUNT = 100_000;

    @Test
    void mergesOverAMillionRowsInASmallHeap(@TempDir Path directory) throws Exception {
        SegmentWriter writer = new SegmentWriter(directory, COMPONENTS);
        PartitionManifest.Builder manifest = PartitionManifest.newBuilder();
        for (int afterTs = 0; afterTs < ROW_COUNT; afterTs += FLUSH_ROW_COUNT) {
            int throughTs = afterTs + FLUSH_ROW_COUNT;
            List<Mutation> mutations = IntStream.rangeClosed(afterTs + 1, throughTs)
                    .mapToObj(LargeMergeTest::createUpsert)
                    .toList();
            manifest.addAllSegments(writer.flushMutations("s" + afterTs, mutations, afterTs, throughTs, RETENTION));
        }

        Process merge = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx32m",
                        "-XX:+UseSerialGC",
                        "--add-modules=jdk.incubator.vector",
                        "--class-path=" + System.getProperty("java.class.path"),
                        MergeProcess.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();
        try (OutputStream input = merge.getOutputStream()) {
            manifest.build().writeTo(input);
        }

        assertThat(new String(merge.getInputStream().readAllBytes(), UTF_8)).contains("Opened " + ROW_COUNT + " rows");
    }

    private static Mutation createUpsert(int commitTs) {
        Operation.Builder upsert = Operation.newBuilder()
                .setId(ByteString.copyFromUtf8("d" + commitTs))
                .setText(ByteString.copyFromUtf8("refund"));
        return new Mutation(commitTs, 1, upsert.build());
    }

    /** Merges the segments of the manifest on its standard input. */
    static final class MergeProcess {
        private MergeProcess() {}

        public static void main(String[] arguments) throws IOException {
            Path directory = Path.of(arguments[0]);
            List<SegmentInfo> inputs = PartitionManifest.parseFrom(System.in).getSegmentsList();
            List<SegmentInfo> outputs = new SegmentWriter(directory, COMPONENTS)
                    .mergeSegments("merged", new MergePolicy.Merge(inputs, true), RETENTION);
            try (Segment merged = Segment.openSegment(directory, outputs.getFirst(), COMPONENTS)) {
                System.out.println("Opened " + merged.getRows().getRowCount() + " rows");
            }
        }
    }
}
