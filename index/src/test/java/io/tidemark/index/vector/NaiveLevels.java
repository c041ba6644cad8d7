package io.tidemark.index.vector;

import io.tidemark.text.Embedding;
import io.tidemark.index.vector.code.QueryCode;
import java.util.Random;
import io.tidemark.index.vector.code.ScalarQuantizer;
import io.tidemark.index.vector.code.VectorSpace;

/** Computes a level one bit at a time, without the kernels. */
public final class NaiveLevels {
    private NaiveLevels() {}

    static int computeLevel(VectorSpace space, byte[] queryRecord, byte[] rowRecord) {
        return computeLevel(new QueryCode(space.computeDirection(queryRecord)), space.computeDirection(rowRecord));
    }

    public static int computeLevel(QueryCode query, float[] rowDirection) {
        long[] code = ScalarQuantizer.encodeDirection(rowDirection);
        char[][] planes = query.getPlaneOffsets(1);
        int sum = 0;
        for (int chunk = 0; chunk < planes.length; chunk++) {
            for (int input = 0; input < planes[chunk].length; input++) {
                int plane = planes[chunk][input];
                boolean isSet = ((code[2 * chunk + plane / Long.SIZE] >>> plane) & 1) != 0;
                sum += isSet == (input % 2 == 0) ? QueryCode.getWeight(input) : 0;
            }
        }
        return sum >> query.getLevelShift();
    }

    public static byte[] createRandomRecord(VectorSpace space, Random random) {
        float[] components = new float[space.clientDimensionCount()];
        byte[] embedding = new byte[Embedding.DIMENSION_COUNT];
        for (int i = 0; i < components.length; i++) {
            components[i] = random.nextFloat(-1, 1);
        }
        for (int i = 0; i < embedding.length; i++) {
            embedding[i] = (byte) random.nextInt(-127, 128);
        }
        return space.isEmbedding() ? embedding : VectorSpace.createClientRecord(Searches.toBytes(components));
    }
}
