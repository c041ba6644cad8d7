package io.tidemark.index.vector;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.index.vector.code.ListScores;
import io.tidemark.index.vector.code.ProductQuantizer;
import io.tidemark.index.vector.code.QueryCode;
import io.tidemark.index.vector.code.VectorSpace;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rule's margins are miss rates only if the error models of levels and lists are right. */
class QuantizationTest {
    private static final int QUERY_COUNT = 150;
    private static final int ROWS_PER_QUERY = 8;
    /** A normal error exceeds this margin with probability 0.067. */
    private static final double MARGIN = 1.5;

    @ParameterizedTest
    @CsvSource({"0, 0.3", "0, 0.6", "0, 0.85", "384, 0.3", "384, 0.6", "384, 0.9", "1536, 0.5", "1536, 0.85"})
    void marginGivesItsMissRate(int clientDimensionCount, double score) {
        VectorSpace space = new VectorSpace(clientDimensionCount);
        SplittableRandom random = new SplittableRandom(1);
        ListScores queryLists = new ListScores();
        ListScores rowLists = new ListScores();
        double levelMissCount = 0;
        double listMissCount = 0;
        for (int i = 0; i < QUERY_COUNT; i++) {
            float[] query = createNeighbor(new float[space.getComponentCount()], 0, random);
            QueryCode code = new QueryCode(query);
            queryLists.computeScores(query);
            for (int j = 0; j < ROWS_PER_QUERY; j++) {
                float[] row = createNeighbor(query, score, random);
                rowLists.computeScores(row);
                levelMissCount += code.computeLevel(ProductQuantizer.encodeDirection(row))
                                < code.computeMinimumLevel(score, MARGIN)
                        ? 1
                        : 0;
                listMissCount += queryLists.getScore(rowLists.findNearestList())
                                < ListScores.computeMinimumScore(space, score, MARGIN)
                        ? 1
                        : 0;
            }
        }
        assertThat(levelMissCount / (QUERY_COUNT * ROWS_PER_QUERY))
                .as("miss rate of levels")
                .isBetween(0.02, 0.1);
        assertThat(listMissCount / (QUERY_COUNT * ROWS_PER_QUERY))
                .as("miss rate of lists")
                .isBetween(0.02, 0.1);
    }

    /** Returns a random unit vector whose dot product with {@code center} is {@code score}. */
    private static float[] createNeighbor(float[] center, double score, SplittableRandom random) {
        double[] noise = new double[center.length];
        Arrays.setAll(noise, _ -> random.nextGaussian());
        double dot = IntStream.range(0, center.length)
                .mapToDouble(i -> noise[i] * center[i])
                .sum();
        Arrays.setAll(noise, i -> noise[i] - dot * center[i]);
        double scale = Math.sqrt((1 - score * score) / VectorSpace.computeSquaredNorm(noise));
        float[] neighbor = new float[center.length];
        for (int i = 0; i < center.length; i++) {
            neighbor[i] = (float) (score * center[i] + scale * noise[i]);
        }
        return neighbor;
    }
}
