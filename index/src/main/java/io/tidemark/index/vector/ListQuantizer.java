package io.tidemark.index.vector;

import static io.tidemark.text.Embedding.DIMENSION_COUNT;

import java.util.Random;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Assigns a vector to the nearest of 4,096 fixed directions: the axes of 32 orthogonal bases, in both signs. Each basis is
 * a sign flip followed by a Hadamard transform, so all scores take 12,288 additions instead of 262,144 multiplications.
 * The arithmetic is integer and nothing is trained on the data.
 */
final class ListQuantizer {
    private static final int BASIS_COUNT = 32;
    private static final int AXIS_COUNT = BASIS_COUNT * DIMENSION_COUNT;
    static final int LIST_COUNT = 2 * AXIS_COUNT;
    /** The list score of a cosine of 1: the transform multiplies the length by sqrt(DIMENSION_COUNT). */
    static final int SCORE_SCALE = 8 * ProductQuantizer.UNIT_LENGTH;

    private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_PREFERRED.length() > BASIS_COUNT
            ? ShortVector.SPECIES_512
            : ShortVector.SPECIES_PREFERRED;
    /** Indexed [component][basis]. */
    private static final short[] SIGNS = generateSigns();

    private ListQuantizer() {}

    /** Writes the scores of {@code vector} for {@link #getListScore} to {@code scores}, and returns that array. */
    static short[] computeScores(byte[] vector, short[] scores) {
        int[] direction = ProductQuantizer.computeDirection(vector);
        for (int i = 0; i < AXIS_COUNT; i += SHORTS.length()) {
            ShortVector.fromArray(SHORTS, SIGNS, i)
                    .mul((short) direction[i / BASIS_COUNT])
                    .intoArray(scores, i);
        }
        for (int stride = BASIS_COUNT; stride < AXIS_COUNT; stride *= 2) {
            for (int pair = 0; pair < AXIS_COUNT / 2; pair += SHORTS.length()) {
                int index = pair + (pair & -stride);
                ShortVector low = ShortVector.fromArray(SHORTS, scores, index);
                ShortVector high = ShortVector.fromArray(SHORTS, scores, index + stride);
                low.add(high).intoArray(scores, index);
                low.sub(high).intoArray(scores, index + stride);
            }
        }
        return scores;
    }

    static short[] allocateScores() {
        return new short[AXIS_COUNT];
    }

    /** Opposite directions are adjacent lists, so that any run of lists is an unbiased sample for any query. */
    static int getListScore(short[] scores, int list) {
        return scores[list >> 1] * (1 - 2 * (list & 1));
    }

    /** Returns the first list with the highest score, and overwrites {@code scratchScores}. */
    static int findList(byte[] vector, short[] scratchScores) {
        short[] scores = computeScores(vector, scratchScores);
        ShortVector maximums = ShortVector.zero(SHORTS);
        for (int i = 0; i < AXIS_COUNT; i += SHORTS.length()) {
            maximums = maximums.max(ShortVector.fromArray(SHORTS, scores, i).abs());
        }
        short maximum = maximums.reduceLanes(VectorOperators.MAX);
        for (int i = 0; ; i += SHORTS.length()) {
            int lane =
                    ShortVector.fromArray(SHORTS, scores, i).abs().eq(maximum).firstTrue();
            if (lane < SHORTS.length()) {
                return 2 * (i + lane) + (scores[i + lane] < 0 ? 1 : 0);
            }
        }
    }

    /** The Java specification fixes the sequence of {@link Random}. */
    private static short[] generateSigns() {
        Random random = new Random(1);
        short[] signs = new short[AXIS_COUNT];
        for (int i = 0; i < AXIS_COUNT; i++) {
            signs[i] = (short) (random.nextBoolean() ? 1 : -1);
        }
        return signs;
    }
}
