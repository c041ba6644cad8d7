package io.tidemark.index.vector;

import static io.tidemark.index.vector.Searches.computeRecall;
import static io.tidemark.index.vector.Searches.searchExactly;
import static io.tidemark.index.vector.Searches.searchInBatches;

import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionOptions;
import io.tidemark.index.partition.PartitionSnapshot;
import io.tidemark.index.segment.Retention;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;

/**
 * Measures thread CPU time and recall of client vectors for 100 hits, on one real partition but without RPC.
 *
 * <p>Arguments: {@code SCRATCH_DIRECTORY DISTRIBUTION DIMENSION_COUNT DOCUMENT_COUNT SEED}.
 */
final class FloatVectorBenchmark {
    private static final int QUERY_COUNT = 128;
    private static final int REPETITION_COUNT = 5;
    private static final int TOPIC_COUNT = 100;
    private static final int CLUSTER_COUNT = 3000;

    /** The share of a vector's variance in a common mean, its topic, its cluster and itself. */
    private enum Distribution {
        ISOTROPIC(0, 0, 0),
        /** Unrelated documents score about 0.15, and those of one cluster 0.6. */
        CLUSTERED(0.15, 0.2, 0.25),
        /** Unrelated documents score about 0.72, and those of one cluster 0.87. */
        ANISOTROPIC(0.72, 0.07, 0.08);

        final double mean;
        final double topic;
        final double cluster;

        Distribution(double mean, double topic, double cluster) {
            this.mean = mean;
            this.topic = topic;
            this.cluster = cluster;
        }
    }

    private final Distribution distribution;
    private final SplittableRandom random;
    /** Except in the isotropic case, the variance of component i falls as 1 / (i + 10). */
    private final double[] deviations;

    private final float[][] centres;

    private FloatVectorBenchmark(Distribution distribution, int dimensionCount, long seed) {
        this.distribution = distribution;
        random = new SplittableRandom(seed);
        deviations = IntStream.range(0, dimensionCount)
                .mapToDouble(i -> distribution == Distribution.ISOTROPIC ? 1 : 1 / Math.sqrt(i + 10))
                .toArray();
        float[] mean = addNoise(new float[dimensionCount], distribution.mean);
        float[][] topics = IntStream.range(0, TOPIC_COUNT)
                .mapToObj(_ -> addNoise(mean, distribution.topic))
                .toArray(float[][]::new);
        centres = IntStream.range(0, CLUSTER_COUNT)
                .mapToObj(i -> addNoise(topics[i % TOPIC_COUNT], distribution.cluster))
                .toArray(float[][]::new);
    }

    public static void main(String[] args) throws IOException {
        Path directory = Files.createTempDirectory(Path.of(args[0]), "float-vectors-");
        System.out.print(String.join(" ", Arrays.asList(args).subList(1, args.length)));
        try {
            new FloatVectorBenchmark(Distribution.valueOf(args[1]), Integer.parseInt(args[2]), Long.parseLong(args[4]))
                    .run(directory, Integer.parseInt(args[3]));
        } finally {
            IOUtils.rm(directory);
        }
    }

    private void run(Path directory, int documentCount) throws IOException {
        PartitionOptions options = new PartitionOptions(
                List.of(VectorComponent.INSTANCE),
                () -> Retention.KEEP_ALL,
                Runnable::run,
                Runnable::run,
                PartitionOptions.DEFAULT_HEAD_OPERATION_LIMIT);
        try (PartitionIndex index = new PartitionIndex(directory, directory, options)) {
            long indexNanos = 0;
            for (int number = 1; number <= documentCount; number++) {
                Operation upsert = Operation.newBuilder()
                        .setId(TestDocument.formatId(number))
                        .setVectorDimensionCount(deviations.length)
                        .setVector(Searches.toBytes(createVector()))
                        .build();
                long startNanos = getCpuNanos();
                index.applyMutations(List.of(new Mutation(number, 1, upsert)), number);
                indexNanos += getCpuNanos() - startNanos;
            }
            System.out.printf(": indexing %.1f us", indexNanos / 1e3 / documentCount);
            try (PartitionSnapshot snapshot = index.acquireSnapshot(documentCount)) {
                measureQueries(IntStream.range(0, QUERY_COUNT)
                        .mapToObj(_ -> new VectorQuery(
                                List.of(snapshot.getSources(VectorComponent.INSTANCE)),
                                1,
                                documentCount,
                                VectorRequest.newBuilder()
                                        .setFloatVector(Searches.toBytes(createVector()))
                                        .setHitCount(100)
                                        .build()))
                        .toList());
            }
        }
    }

    private static void measureQueries(List<VectorQuery> queries) {
        long startNanos = getCpuNanos();
        List<Hits> expected = searchExactly(queries);
        System.out.printf(", exact %.2f ms", (getCpuNanos() - startNanos) / 1e6 / QUERY_COUNT);
        List<Hits> actual = searchInBatches(queries, 1);
        for (int batchSize : new int[] {32, 1}) {
            double[] millis = new double[REPETITION_COUNT];
            for (int i = 0; i < REPETITION_COUNT; i++) {
                startNanos = getCpuNanos();
                searchInBatches(queries, batchSize);
                millis[i] = (getCpuNanos() - startNanos) / 1e6 / QUERY_COUNT;
            }
            Arrays.sort(millis);
            System.out.printf(", batch %d %.2f ms", batchSize, millis[REPETITION_COUNT / 2]);
        }
        System.out.printf(
                ", recall %.3f at 10, %.3f at 100%n",
                computeRecall(actual, expected, 10), computeRecall(actual, expected, 100));
    }

    /** Cluster sizes are skewed. */
    private float[] createVector() {
        return addNoise(
                centres[(int) (CLUSTER_COUNT * Math.pow(random.nextDouble(), 2))],
                1 - distribution.mean - distribution.topic - distribution.cluster);
    }

    private float[] addNoise(float[] centre, double variance) {
        double scale = Math.sqrt(variance);
        float[] vector = new float[centre.length];
        for (int i = 0; i < vector.length; i++) {
            vector[i] = (float) (centre[i] + scale * deviations[i] * random.nextGaussian());
        }
        return vector;
    }

    private static long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
