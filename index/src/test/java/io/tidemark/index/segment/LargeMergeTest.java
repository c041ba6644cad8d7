package io.tidemark.index.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.io.ScratchArena;
import io.tidemark.index.keyword.KeywordComponent;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.stored.StoredTextComponent;
import io.tidemark.index.vector.VectorComponent;
import io.tidemark.testsupport.ThinFileSystem;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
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
        PartitionManifest manifest = flushSegments(writer, ROW_COUNT);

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
            manifest.writeTo(input);
        }

        assertThat(new String(merge.getInputStream().readAllBytes(), UTF_8)).contains("Opened " + ROW_COUNT + " rows");
    }

    @Test
    void mergeBeyondItsNativeMemoryMapsFilesAndWritesTheSameSegment(@TempDir Path directory) throws Exception {
        Path mappings = Path.of("/proc/self/maps");
        assumeTrue(Files.exists(mappings), "Only Linux lists a process's mappings");
        SegmentWriter writer = new SegmentWriter(directory, COMPONENTS);
        MergePolicy.Merge merge =
                new MergePolicy.Merge(flushSegments(writer, ROW_COUNT / 2).getSegmentsList(), true);
        SegmentInfo expected =
                writer.mergeSegments("unlimited", merge, RETENTION).getFirst();
        AtomicLong mappedFileCount = new AtomicLong();
        LongSupplier fileCounter = () -> assertDoesNotThrow(() -> Files.readAllLines(mappings)).stream()
                .filter(line -> line.contains(directory.getFileName() + "/scratch-"))
                .count();

        ScratchArena.setLimit(new ScratchArena.Limit(0, directory));
        try (ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor()) {
            var _ = sampler.scheduleWithFixedDelay(
                    () -> mappedFileCount.accumulateAndGet(fileCounter.getAsLong(), Math::max),
                    0,
                    10,
                    TimeUnit.MILLISECONDS);
            assertThat(writer.mergeSegments("limited", merge, RETENTION)
                            .getFirst()
                            .getFilesList())
                    .isEqualTo(expected.getFilesList());

            ScratchArena.setLimit(new ScratchArena.Limit(0, directory.resolve("absent")));
            assertThat(writer.mergeSegments("diskless", merge, RETENTION)
                            .getFirst()
                            .getFilesList())
                    .isEqualTo(expected.getFilesList());
        } finally {
            ScratchArena.setLimit(null);
        }

        assertThat(mappedFileCount).hasValueGreaterThan(1);
        assertThat(fileCounter.getAsLong()).isZero();
        assertThat(directory).isDirectoryNotContaining("glob:**/scratch-*");
    }

    @Test
    void mergeFailsIfItsMappedFilesCannotBeWrittenBack(@TempDir Path directory, @TempDir Path diskRoot)
            throws Exception {
        try (ThinFileSystem disk = new ThinFileSystem(diskRoot)) {
            SegmentWriter writer = new SegmentWriter(directory, COMPONENTS);
            MergePolicy.Merge merge =
                    new MergePolicy.Merge(flushSegments(writer, ROW_COUNT / 2).getSegmentsList(), true);
            disk.fillHost();
            ScratchArena.setLimit(new ScratchArena.Limit(0, disk.getMountPoint()));

            assertThatThrownBy(() -> writer.mergeSegments("merged", merge, RETENTION))
                    .isInstanceOf(IOException.class);
            assertThat(directory).isDirectoryNotContaining("glob:**/merged*");
        } finally {
            ScratchArena.setLimit(null);
        }
    }

    private static PartitionManifest flushSegments(SegmentWriter writer, int rowCount) throws IOException {
        PartitionManifest.Builder manifest = PartitionManifest.newBuilder();
        for (int afterTs = 0; afterTs < rowCount; afterTs += FLUSH_ROW_COUNT) {
            int throughTs = afterTs + FLUSH_ROW_COUNT;
            List<Mutation> mutations = IntStream.rangeClosed(afterTs + 1, throughTs)
                    .mapToObj(LargeMergeTest::createUpsert)
                    .toList();
            manifest.addAllSegments(writer.flushMutations("s" + afterTs, mutations, afterTs, throughTs, RETENTION));
        }
        return manifest.build();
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
