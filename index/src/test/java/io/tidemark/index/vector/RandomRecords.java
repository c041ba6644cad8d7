package io.tidemark.index.vector;

import io.tidemark.index.vector.code.VectorSpace;
import io.tidemark.text.Embedding;
import java.util.Random;

/** Creates stored vectors of either kind. */
public final class RandomRecords {
    private RandomRecords() {}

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
