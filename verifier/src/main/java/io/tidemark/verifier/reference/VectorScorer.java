package io.tidemark.verifier.reference;

import io.tidemark.client.DenseVector;
import io.tidemark.client.Hit;
import org.jspecify.annotations.Nullable;

/** The cosine of the request's vector, or else of the query's built-in embedding. */
final class VectorScorer implements LaneScorer {
    private final VersionTable.Snapshot snapshot;
    private final byte[] embedding;
    private final float @Nullable [] suppliedVector;
    private final double querySquaredNorm;

    VectorScorer(VersionTable.Snapshot snapshot, ReferenceQuery query, @Nullable DenseVector vector) {
        this.snapshot = snapshot;
        embedding = ReferenceEmbedding.embedTokens(query.standardTokens());
        suppliedVector = vector == null ? null : vector.toArray();
        querySquaredNorm = suppliedVector == null
                ? ReferenceEmbedding.computeDotProduct(embedding, embedding, 0)
                : sumProducts(suppliedVector, suppliedVector);
    }

    @Override
    public float scoreDocument(int index) {
        double normProduct = querySquaredNorm * computeSquaredNorm(index);
        return normProduct > 0 ? (float) (computeDotProduct(index) / Math.sqrt(normProduct)) : Float.NaN;
    }

    @Override
    public Hit.LaneEntry explainScore(int index, int rank) {
        return new Hit.LaneEntry(
                rank,
                scoreDocument(index),
                null,
                null,
                null,
                computeDotProduct(index),
                Math.sqrt(querySquaredNorm),
                Math.sqrt(computeSquaredNorm(index)));
    }

    private double computeDotProduct(int index) {
        return suppliedVector == null
                ? ReferenceEmbedding.computeDotProduct(
                        embedding, snapshot.vectors(), snapshot.liveRows()[index] * embedding.length)
                : sumProducts(getComponents(index), suppliedVector);
    }

    private double computeSquaredNorm(int index) {
        return suppliedVector == null
                ? snapshot.squaredNorms()[snapshot.liveRows()[index]]
                : sumProducts(getComponents(index), getComponents(index));
    }

    private float[] getComponents(int index) {
        DenseVector vector = snapshot.getLiveVersion(index).vector();
        return vector == null ? new float[0] : vector.toArray();
    }

    private static double sumProducts(float[] left, float[] right) {
        double sum = 0;
        for (int component = 0; component < left.length; component++) {
            sum += (double) left[component] * right[component];
        }
        return sum;
    }
}
