package io.tidemark.index.vector;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.attribute.RangeKernelsTest;
import io.tidemark.index.io.NativeIntArray;
import io.tidemark.index.keyword.ExtremeWeightTest;
import io.tidemark.index.keyword.postings.DecodeKernelsTest;
import io.tidemark.index.keyword.postings.PostingKernelsTest;
import io.tidemark.index.keyword.scan.SumKernelsTest;
import io.tidemark.index.keyword.scan.TileKernelsTest;
import io.tidemark.index.spi.FakeRows;
import io.tidemark.index.spi.IndexComponent.Input;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.PartitionSources.Source;
import io.tidemark.index.spi.RowVersion;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.vector.code.VectorSpace;
import io.tidemark.index.vector.kernel.VectorKernelsTest;
import io.tidemark.index.vector.search.ScanSchedulerTest;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.AnnotationSupport;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.commons.support.ReflectionSupport;

/** Replicas must agree whatever their CPUs. The vector width is fixed when a JVM starts, so each width takes a process. */
final class VectorWidthTest {
    private static final long RECORDED_CHECKSUM = 3930035507L;
    private static final int ROW_COUNT = 1100;
    private static final List<Class<?>> KERNEL_TESTS = List.of(
            DecodeKernelsTest.class,
            PostingKernelsTest.class,
            SumKernelsTest.class,
            TileKernelsTest.class,
            RangeKernelsTest.class,
            VectorKernelsTest.class,
            ScanSchedulerTest.class,
            BatchSplitTest.class);

    @Test
    void filesAndHitsMatchRecordedChecksumAtEveryWidth() throws IOException, InterruptedException {
        List<Process> processes = List.of(startProcess(16), startProcess(32));
        long checksum = computeChecksum();
        for (Process process : processes) {
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            assertThat(process.waitFor()).as(output).isZero();
            assertThat(output.lines().toList().getLast()).isEqualTo(Long.toString(checksum));
        }
        assertThat(checksum).isEqualTo(RECORDED_CHECKSUM);
    }

    private static Process startProcess(int maxVectorBytes) throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-modules=jdk.incubator.vector",
                        "--enable-native-access=ALL-UNNAMED",
                        "-XX:MaxVectorSize=" + maxVectorBytes,
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        VectorWidthTest.class.getName())
                .redirectErrorStream(true)
                .start();
    }

    /** Also runs the tests of the kernels and of keyword pruning at this process's width. */
    @SuppressWarnings("SystemOut")
    public static void main(String[] arguments) throws IOException {
        for (Class<?> testClass : KERNEL_TESTS) {
            assertThat(AnnotationSupport.findAnnotatedMethods(testClass, Test.class, HierarchyTraversalMode.TOP_DOWN))
                    .isNotEmpty()
                    .allSatisfy(
                            method -> ReflectionSupport.invokeMethod(method, ReflectionSupport.newInstance(testClass)));
        }
        new ExtremeWeightTest().equalsNaiveScorer(0);
        System.out.println(computeChecksum());
    }

    /** Covers a file and approximate hits for each kind of vector. */
    private static long computeChecksum() {
        Random random = new Random(1);
        CRC32 checksum = new CRC32();
        for (VectorSpace space : List.of(VectorSpace.EMBEDDING, new VectorSpace(300))) {
            VectorHead head = new VectorHead();
            List<TestDocument> documents = new ArrayList<>();
            for (int number = 0; number < ROW_COUNT; number++) {
                documents.add(new TestDocument(1, number, new byte[0], number % 10, 1, Long.MAX_VALUE));
                head.appendRecord(1, space, RandomRecords.createRandomRecord(space, random));
            }
            Rows rows = new FakeRows(documents, false);
            byte[] body = VectorSources.writeBody(
                    rows,
                    List.of(new Input<>(
                            head,
                            NativeIntArray.copyOf(IntStream.range(0, ROW_COUNT).toArray(), Arena.ofAuto()))));
            checksum.update(body);
            List<PartitionSources<VectorIndex>> layout =
                    List.of(new PartitionSources<>(List.of(new Source<>(rows, VectorSources.openBody(rows, body)))));
            List<VectorQuery> queries = Stream.generate(
                            () -> new VectorQuery(layout, 1, 1, createRequest(space, random)))
                    .limit(12)
                    .toList();
            Searches.searchWithLists(queries, layout, 4)
                    .forEach(hits -> checksum.update(Searches.streamHits(hits)
                            .map(hit -> hit.id().toStringUtf8() + " " + hit.score())
                            .toList()
                            .toString()
                            .getBytes(StandardCharsets.UTF_8)));
        }
        return checksum.getValue();
    }

    private static VectorRequest createRequest(VectorSpace space, Random random) {
        ByteString record = ByteString.copyFrom(RandomRecords.createRandomRecord(space, random));
        VectorRequest.Builder request =
                VectorRequest.newBuilder().setHitCount(20).setCollectionPartitionCount(1000);
        if (random.nextBoolean()) {
            request.setFilter(RowVersion.createRangeFilter(0, 4));
        }
        return (space.isEmbedding()
                        ? request.setVector(record)
                        : request.setFloatVector(record.substring(Double.BYTES)))
                .build();
    }
}
