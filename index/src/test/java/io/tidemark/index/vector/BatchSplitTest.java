package io.tidemark.index.vector;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.spi.FakeRows;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.PartitionSources.Source;
import io.tidemark.index.spi.RowVersion;
import io.tidemark.index.vector.code.VectorSpace;
import io.tidemark.index.work.TaskRunner;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A query's hits do not depend on its group or on the threads. {@link VectorWidthTest} repeats these tests at the widths that use groups. */
final class BatchSplitTest {
    /** Leaves a last group of one vector or of two, by width. */
    private static final int QUERY_COUNT = 78;

    private static final class ParallelRunner implements TaskRunner {
        static final int THREAD_COUNT = 8;

        final List<Integer> taskCounts = new ArrayList<>();

        @Override
        public int getThreadCount() {
            return THREAD_COUNT;
        }

        @Override
        public void runTasks(int taskCount, IntConsumer task) {
            taskCounts.add(taskCount);
            IntStream.range(0, taskCount).parallel().forEach(task);
        }
    }

    /** Collection 2 starts and ends within a block of a table that it shares, and collection 4 is in list order. */
    @Test
    void splitBatchOfEmbeddingsEqualsSingleQueries() {
        Random random = new Random(1);
        List<TestDocument> documents = IntStream.range(0, 24_000)
                .mapToObj(number -> new TestDocument(
                        number < 101 ? 1 : number < 1000 ? 2 : number < 1100 ? 3 : 4,
                        number,
                        RandomRecords.createRandomRecord(VectorSpace.EMBEDDING, random),
                        random.nextBoolean() ? random.nextInt(100) : number / 240,
                        1,
                        random.nextInt(10) == 0 ? 2 : Long.MAX_VALUE))
                .toList();
        List<PartitionSources<VectorIndex>> layout =
                List.of(new PartitionSources<>(List.of(VectorSources.createSource(documents, false))));
        searchSplitBatch(createQueries(layout, 2, VectorSpace.EMBEDDING, random), Integer.MAX_VALUE);
        List<VectorQuery> queries = createQueries(layout, 4, VectorSpace.EMBEDDING, random);
        searchSplitBatch(queries, 0);

        assertThat(searchSplitBatch(queries, Integer.MAX_VALUE).subList(0, 3))
                .as("task counts of the set-up, the scan and the scoring")
                .allMatch(taskCount -> taskCount > 1);
    }

    @Test
    void batchSplitByPartitionEqualsSingleQueries() {
        Random random = new Random(3);
        List<PartitionSources<VectorIndex>> layout = new ArrayList<>();
        for (int partition = 0; partition < 20; partition++) {
            // The last partition is large enough to be split by rows.
            List<TestDocument> documents = IntStream.range(
                            100 * partition, partition < 19 ? 100 * partition + 100 : 3000)
                    .mapToObj(number -> new TestDocument(
                            1,
                            number,
                            RandomRecords.createRandomRecord(VectorSpace.EMBEDDING, random),
                            number % 100,
                            1,
                            Long.MAX_VALUE))
                    .toList();
            layout.add(new PartitionSources<>(List.of(VectorSources.createSource(documents, true))));
        }

        assertThat(searchSplitBatch(createQueries(layout, 1, VectorSpace.EMBEDDING, random), Integer.MAX_VALUE))
                .as("task counts, of which the small partitions have one for each thread")
                .contains(ParallelRunner.THREAD_COUNT);
    }

    @Test
    void splitBatchOfClientVectorsEqualsSingleQueries() {
        Random random = new Random(2);
        VectorSpace space = new VectorSpace(70);
        VectorHead head = new VectorHead();
        List<TestDocument> documents = new ArrayList<>();
        for (int number = 0; number < 1500; number++) {
            documents.add(new TestDocument(1, number, new byte[0], number % 100, 1, Long.MAX_VALUE));
            head.appendRecord(1, space, RandomRecords.createRandomRecord(space, random));
        }
        List<PartitionSources<VectorIndex>> layout =
                List.of(new PartitionSources<>(List.of(new Source<>(new FakeRows(documents, true), head))));

        searchSplitBatch(createQueries(layout, 1, space, random), Integer.MAX_VALUE);
    }

    /** Compares the hits with those of single queries, and returns the task count of each phase. */
    private static List<Integer> searchSplitBatch(List<VectorQuery> queries, int minListDocumentCount) {
        List<Hits> expected = queries.stream()
                .flatMap(query ->
                        VectorSearch.searchBatch(List.of(query), minListDocumentCount, TaskRunner.SERIAL).stream())
                .toList();
        ParallelRunner runner = new ParallelRunner();
        assertThat(VectorSearch.searchBatch(queries, minListDocumentCount, runner))
                .allMatch(hits -> hits.getIdsCount() > 0)
                .isEqualTo(expected);
        return runner.taskCounts;
    }

    private static List<VectorQuery> createQueries(
            List<PartitionSources<VectorIndex>> layout, long collectionId, VectorSpace space, Random random) {
        return Stream.generate(() -> {
                    ByteString record = ByteString.copyFrom(RandomRecords.createRandomRecord(space, random));
                    VectorRequest.Builder request = space.isEmbedding()
                            ? VectorRequest.newBuilder().setVector(record)
                            : VectorRequest.newBuilder().setFloatVector(record.substring(Double.BYTES));
                    if (random.nextBoolean()) {
                        request.setFilter(RowVersion.createRangeFilter(0, random.nextInt(60)));
                    }
                    request.setHitCount(1 + random.nextInt(12)).setCollectionPartitionCount(100);
                    return new VectorQuery(layout, collectionId, 1 + random.nextInt(2), request.build());
                })
                .limit(QUERY_COUNT)
                .toList();
    }
}
