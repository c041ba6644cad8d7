package io.tidemark.index.vector.search;

import io.tidemark.index.io.ProtectedRead;
import io.tidemark.index.vector.code.VectorSpace;
import io.tidemark.index.vector.kernel.DotProductKernels;
import io.tidemark.index.vector.kernel.NativeMemory;
import io.tidemark.index.vector.store.VectorTable;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Computes the defined score of one query with stored vectors. */
final class ExactScorer {
    /** Products of float32 values are exact in float64, so each sum of n errs by at most n * 2^-53 of the norms' product. */
    private static final double MAX_SCORE_ERROR = 1e-12;

    /** The dot product of two embeddings has at most 21 bits, so its square fits a long with this many more. */
    private static final int FRACTION_BITS = 16;

    private final double[] components;
    private final double squaredNorm;
    /** An embedding's even components, then its odd ones; null for a client vector. */
    private final short @Nullable [] embedding;

    ExactScorer(VectorSpace space, double[] components) {
        this.components = components;
        squaredNorm = VectorSpace.computeSquaredNorm(components);
        embedding = space.isEmbedding() ? new short[components.length] : null;
        for (int i = 0; embedding != null && i < components.length; i++) {
            embedding[i / 2 + i % 2 * DotProductKernels.PAIR_COUNT] = (short) components[i];
        }
    }

    double getSquaredNorm() {
        return squaredNorm;
    }

    /** Sets the scores of the buffer's rows, and removes zero vectors and the rows below {@code minimumScore}. */
    void computeScores(VectorTable table, float minimumScore, RowBuffer buffer) {
        if (buffer.count == 0) {
            return;
        }
        long address = NativeMemory.getAddress(table.getRecords());
        long recordBytes = table.getSpace().getRecordBytes();
        table.getOrder().findRecords(buffer.rows, buffer.count, buffer.indexes);
        try (var _ = ProtectedRead.beginRead()) {
            if (areConsecutive(buffer.indexes, buffer.count)) {
                // The hardware prefetches these records while the kernel runs.
                table.loadRecordRange(buffer.indexes[0], buffer.count);
            } else {
                table.loadRecords(buffer.indexes, buffer.count);
                buffer.prefetchChecksum =
                        prefetchRecords(address, recordBytes, table.getSlotCount(), buffer.indexes, buffer.count);
            }
            if (embedding != null) {
                DotProductKernels.computeEmbeddingProducts(
                        address, buffer.indexes, buffer.count, embedding, buffer.dots, buffer.squaredNorms);
                if (minimumScore > 0) {
                    removeLowProducts(minimumScore, buffer);
                }
                divideByNorms(buffer.dots, buffer.squaredNorms, buffer.count, buffer.scores);
            } else {
                for (int i = 0; i < buffer.count; i++) {
                    buffer.scores[i] = computeClientScore(address + buffer.indexes[i] * recordBytes);
                }
            }
        }
        buffer.retainScores(minimumScore);
    }

    private static boolean areConsecutive(int[] indexes, int count) {
        for (int i = 1; i < count; i++) {
            if (indexes[i] != indexes[0] + i) {
                return false;
            }
        }
        return true;
    }

    /** Removes nearly all rows below the positive {@code minimumScore}, without a square root, a division or a branch. */
    private void removeLowProducts(float minimumScore, RowBuffer buffer) {
        // A lower cosine cannot round to minimumScore.
        double cosine = Math.nextDown(minimumScore);
        long factor = (long) (cosine * cosine * squaredNorm * (1 << FRACTION_BITS));
        int keptCount = 0;
        for (int i = 0; i < buffer.count; i++) {
            long dot = buffer.dots[i] & ~(buffer.dots[i] >> 31);
            buffer.indexes[keptCount] = i;
            keptCount += (int) ((factor * buffer.squaredNorms[i] - ((dot * dot) << FRACTION_BITS)) >>> 63);
        }
        for (int i = 0; i < keptCount; i++) {
            int index = buffer.indexes[i];
            buffer.moveRow(index, i);
            buffer.dots[i] = buffer.dots[index];
            buffer.squaredNorms[i] = buffer.squaredNorms[index];
        }
        buffer.count = keptCount;
    }

    /** Checks the indexes. Java has no prefetch instruction, but a short loop of independent loads overlaps the cache misses. */
    private static int prefetchRecords(long address, long recordBytes, int recordCount, int[] indexes, int count) {
        int checksum = 0;
        for (int i = 0; i < count; i++) {
            checksum += NativeMemory.getInt(address + Objects.checkIndex(indexes[i], recordCount) * recordBytes);
        }
        return checksum;
    }

    private void divideByNorms(int[] dots, int[] squaredNorms, int count, float[] scores) {
        for (int i = 0; i < count; i++) {
            scores[i] = (float) (dots[i] / Math.sqrt(squaredNorm * squaredNorms[i]));
        }
    }

    /**
     * The defined score sums in component order, which is slow. A vectorized sum differs from it by less than {@link #MAX_SCORE_ERROR},
     * which nearly always proves that both round to the same float32.
     */
    private float computeClientScore(long recordAddress) {
        double norms = Math.sqrt(squaredNorm * Double.longBitsToDouble(NativeMemory.getLong(recordAddress)));
        if (norms == 0) {
            return Float.NaN;
        }
        long address = recordAddress + Double.BYTES;
        int vectorizedCount = components.length & -DotProductKernels.FLOAT_STEP;
        double score = (DotProductKernels.computeFloatDot(address, components, vectorizedCount)
                        + computeOrderedDot(address, vectorizedCount))
                / norms;
        float lowerBound = (float) (score - MAX_SCORE_ERROR);
        return lowerBound == (float) (score + MAX_SCORE_ERROR)
                ? lowerBound
                : (float) (computeOrderedDot(address, 0) / norms);
    }

    private double computeOrderedDot(long address, int firstComponent) {
        double sum = 0;
        for (int i = firstComponent; i < components.length; i++) {
            sum += components[i] * Float.intBitsToFloat(NativeMemory.getInt(address + (long) i * Float.BYTES));
        }
        return sum;
    }
}
