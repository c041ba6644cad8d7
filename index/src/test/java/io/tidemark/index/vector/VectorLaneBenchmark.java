package io.tidemark.index.vector;

import static io.tidemark.text.Embedding.DIMENSION_COUNT;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.PartitionSources.Source;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * Measures the lane's thread CPU time and recall, without row storage or RPC.
 *
 * <p>Arguments: {@code ROW_FILE ROW_COUNT PARTITION_COUNT CASE...}. A case is {@code
 * QUERY_FILE,hitCount,batchSize,filterPermille}. Files hold 64-byte vectors. Each partition has five segments and a head.
 */
final class VectorLaneBenchmark {
    private static final int QUERY_COUNT = 384;
    private static final int REPETITION_COUNT = 5;
    private static final double[] SOURCE_END_FRACTIONS = {0.7, 0.88, 0.95, 0.98, 0.995, 1};

    private VectorLaneBenchmark() {}

    public static void main(String[] args) throws IOException {
        VectorSearch.warmUpKernels();
        List<PartitionSources<VectorIndex>> partitions = buildPartitions(
                Files.readAllBytes(Path.of(args[0])), Integer.parseInt(args[1]), Integer.parseInt(args[2]));
        for (int i = 3; i < args.length; i++) {
            runCase(partitions, args[i]);
        }
    }

    private static List<PartitionSources<VectorIndex>> buildPartitions(
            byte[] vectors, int rowCount, int partitionCount) {
        Random random = new Random(1);
        List<PartitionSources<VectorIndex>> partitions = new ArrayList<>();
        for (int partition = 0; partition < partitionCount; partition++) {
            List<TestDocument> documents = new ArrayList<>();
            for (int row = partition; row < rowCount; row += partitionCount) {
                documents.add(
                        new TestDocument(1, row, sliceVector(vectors, row), random.nextInt(1000), 1, Long.MAX_VALUE));
            }
            List<Source<VectorIndex>> sources = new ArrayList<>();
            int start = 0;
            for (double fraction : SOURCE_END_FRACTIONS) {
                int end = (int) (fraction * documents.size());
                sources.add(FakeRows.createSource(documents.subList(start, end), fraction == 1 && end - start < 2000));
                start = end;
            }
            partitions.add(new PartitionSources<>(sources));
        }
        return partitions;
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
            queries.add(new VectorQuery(partitions, 1, 1, request.build()));
            exactQueries.add(
                    new VectorQuery(partitions, 1, 1, request.setExact(true).build()));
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
}
