package io.tidemark.index.vector;

import static io.tidemark.text.Embedding.DIMENSION_COUNT;

import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.Value;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionOptions;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.Rows;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.lucene.store.IndexOutput;

/**
 * Measures the lane's thread CPU time and recall, on real partitions but without RPC.
 *
 * <p>Arguments: {@code SCRATCH_DIRECTORY ROW_FILE ROW_COUNT PARTITION_COUNT CASE...}. A case is {@code
 * QUERY_FILE,hitCount,batchSize,filterPermille}. Files hold 64-byte vectors.
 */
final class VectorLaneBenchmark {
    private static final int QUERY_COUNT = 384;
    private static final int REPETITION_COUNT = 5;
    private static final long SNAPSHOT_TS = Integer.MAX_VALUE;

    private VectorLaneBenchmark() {}

    public static void main(String[] args) throws IOException {
        byte[] vectors = Files.readAllBytes(Path.of(args[1]));
        int partitionCount = Integer.parseInt(args[3]);
        List<PartitionSources<VectorIndex>> partitions = new ArrayList<>();
        for (int partition = 0; partition < partitionCount; partition++) {
            partitions.add(buildPartition(
                    Path.of(args[0], "partition-" + partition),
                    vectors,
                    Integer.parseInt(args[2]),
                    partition,
                    partitionCount));
        }
        System.out.println("Rows in the first partition's sources: "
                + partitions.getFirst().sources().stream()
                        .map(source -> source.rows().getRowCount())
                        .toList());
        for (int i = 4; i < args.length; i++) {
            runCase(partitions, args[i]);
        }
    }

    /** Inserts every document, then rewrites a tenth of them. The partition stays open until the process exits. */
    private static PartitionSources<VectorIndex> buildPartition(
            Path directory, byte[] vectors, int rowCount, int partition, int partitionCount) throws IOException {
        RawVectorComponent component = new RawVectorComponent();
        PartitionIndex index = new PartitionIndex(
                directory,
                directory,
                new PartitionOptions(
                        List.of(component),
                        () -> Retention.KEEP_ALL,
                        Runnable::run,
                        Runnable::run,
                        PartitionOptions.DEFAULT_HEAD_OPERATION_LIMIT));
        Random random = new Random(partition);
        int documentCount = rowCount / partitionCount;
        for (int i = 0; i < 1.1 * documentCount; i++) {
            int number = (i < documentCount ? i : random.nextInt(documentCount)) * partitionCount + partition;
            Attributes attributes = Attributes.newBuilder()
                    .addEntries(Attribute.newBuilder()
                            .setName("attribute")
                            .setValue(Value.newBuilder().setIntegerValue(random.nextInt(1000))))
                    .build();
            Operation operation = Operation.newBuilder()
                    .setId(TestDocument.formatId(number))
                    .setText(ByteString.copyFrom(sliceVector(vectors, number)))
                    .setAttributes(attributes.toByteString())
                    .build();
            index.applyMutations(List.of(new Mutation(i + 1L, 1, operation)), i + 1L);
        }
        index.applyMutations(List.of(), SNAPSHOT_TS);
        return index.acquireSnapshot(SNAPSHOT_TS).getSources(component);
    }

    private static void runCase(List<PartitionSources<VectorIndex>> partitions, String specification)
            throws IOException {
        String[] fields = specification.split(",", -1);
        byte[] vectors = Files.readAllBytes(Path.of(fields[0]));
        int batchSize = Integer.parseInt(fields[2]);
        int filterPermille = Integer.parseInt(fields[3]);
        List<VectorQuery> queries = new ArrayList<>();
        List<VectorQuery> exactQueries = new ArrayList<>();
        for (int i = 0; i < QUERY_COUNT; i++) {
            VectorRequest.Builder request = VectorRequest.newBuilder()
                    .setVector(ByteString.copyFrom(sliceVector(vectors, i)))
                    .setHitCount(Integer.parseInt(fields[1]))
                    .setCollectionPartitionCount(partitions.size());
            if (filterPermille < 1000) {
                int minimum = i % 2 * filterPermille;
                request.setFilter(FakeRows.createRangeFilter(minimum, minimum + filterPermille - 1));
            }
            queries.add(new VectorQuery(partitions, 1, SNAPSHOT_TS, request.build()));
            exactQueries.add(new VectorQuery(
                    partitions, 1, SNAPSHOT_TS, request.setExact(true).build()));
        }
        long exactStart = getCpuNanos();
        List<Hits> expected = searchInBatches(exactQueries, VectorSearch.MAX_BATCH_SIZE);
        double exactMillis = (getCpuNanos() - exactStart) / 1e6 / QUERY_COUNT;
        List<Hits> actual = searchInBatches(queries, batchSize);
        double[] millis = new double[REPETITION_COUNT];
        for (int i = 0; i < REPETITION_COUNT; i++) {
            long start = getCpuNanos();
            searchInBatches(queries, batchSize);
            millis[i] = (getCpuNanos() - start) / 1e6 / QUERY_COUNT;
        }
        Arrays.sort(millis);
        System.out.printf(
                "%-28s %.3f ms (%.3f-%.3f) recall@10 %.3f recall@100 %.3f exact %.2f ms%n",
                specification,
                millis[REPETITION_COUNT / 2],
                millis[0],
                millis[REPETITION_COUNT - 1],
                computeRecall(actual, expected, 10),
                computeRecall(actual, expected, 100),
                exactMillis);
    }

    static List<Hits> searchInBatches(List<VectorQuery> queries, int batchSize) {
        List<Hits> results = new ArrayList<>();
        for (int first = 0; first < queries.size(); first += batchSize) {
            results.addAll(
                    VectorSearch.searchBatch(queries.subList(first, Math.min(queries.size(), first + batchSize))));
        }
        return results;
    }

    /** Compares ids, so a different hit with a tied score counts as a miss. */
    static double computeRecall(List<Hits> actual, List<Hits> expected, int depth) {
        long foundCount = 0;
        long expectedCount = 0;
        for (int i = 0; i < expected.size(); i++) {
            List<ByteString> expectedIds =
                    expected.get(i).getIdsList().stream().limit(depth).toList();
            foundCount += actual.get(i).getIdsList().stream()
                    .limit(depth)
                    .filter(expectedIds::contains)
                    .count();
            expectedCount += expectedIds.size();
        }
        return (double) foundCount / expectedCount;
    }

    private static byte[] sliceVector(byte[] vectors, int index) {
        return Arrays.copyOfRange(vectors, index * DIMENSION_COUNT, (index + 1) * DIMENSION_COUNT);
    }

    private static long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    /** Takes a document's text as its vector, so that a large input needs no text. */
    private static final class RawVectorComponent implements IndexComponent<VectorIndex> {
        @Override
        public String getFileExtension() {
            return VectorComponent.INSTANCE.getFileExtension();
        }

        @Override
        public int getFormatVersion() {
            return VectorComponent.INSTANCE.getFormatVersion();
        }

        @Override
        public Head<VectorIndex> createHead(Rows rows) {
            return new VectorHead(ByteString::toByteArray);
        }

        @Override
        public void writeSegment(Rows rows, List<Input<VectorIndex>> inputs, IndexOutput output) throws IOException {
            VectorComponent.INSTANCE.writeSegment(rows, inputs, output);
        }

        @Override
        public VectorIndex openSegment(Rows rows, MemorySegment body) {
            return VectorComponent.INSTANCE.openSegment(rows, body);
        }
    }
}
