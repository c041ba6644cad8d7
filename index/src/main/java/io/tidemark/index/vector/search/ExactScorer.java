package io.tidemark.index.vector.search;

import io.tidemark.index.io.ProtectedRead;
import io.tidemark.index.vector.code.VectorSpace;
import io.tidemark.index.vector.kernel.DotProductKernels;
import io.tidemark.index.vector.kernel.NativeMemory;
import io.tidemark.index.vector.kernel.SelectionKernels;
import io.tidemark.index.vector.store.NormCache;
import io.tidemark.index.vector.store.VectorTable;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Computes the defined score of one query with stored vectors. */
final class ExactScorer {
    /** Products of float32 values are exact in float64, so each sum of n errs by at most n * 2^-53 of the norms' product. */
    private static final double MAX_SCORE_ERROR = 1e-12;

    /** Covers the rounding of a score, and that of three float32 operations. */
    private static final double SQUARED_SCORE_TOLERANCE = 1e-6;

    /** Fewer consecutive records are candidates that happen to be adjacent, and must not allocate a {@link NormCache}. */
    private static final int MIN_CACHED_NORM_COUNT = 16;

    private final double[] components;
    private final double squaredNorm;
    /** An embedding's even components, then its odd ones; null for a client vector. */
    private final short @Nullable [] embedding;

    /** Null for a client vector, and for an embedding whose products can exceed 16 bits. */
    private final short @Nullable [] shortWeights;

    ExactScorer(VectorSpace space, double[] components) {
        this.components = components;
        squaredNorm = VectorSpace.computeSquaredNorm(components);
        embedding = space.isEmbedding() ? new short[components.length] : null;
        for (int i = 0; embedding != null && i < components.length; i++) {
            embedding[i / 2 + i % 2 * DotProductKernels.PAIR_COUNT] = (short) components[i];
        }
        shortWeights = embedding == null ? null : DotProductKernels.createShortWeights(embedding);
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
            boolean isConsecutive = areConsecutive(buffer.indexes, buffer.count);
            if (isConsecutive) {
                // The hardware prefetches these records while the kernel runs.
                table.loadRecordRange(buffer.indexes[0], buffer.count);
            } else {
                table.loadRecords(buffer.indexes, buffer.count);
                buffer.prefetchChecksum =
                        prefetchRecords(address, recordBytes, table.getSlotCount(), buffer.indexes, buffer.count);
            }
            if (embedding != null) {
                NormCache norms = isConsecutive && shortWeights != null && buffer.count >= MIN_CACHED_NORM_COUNT
                        ? table.getNormCache()
                        : null;
                computeProducts(address, embedding, norms, buffer);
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

    /** @param norms null unless the buffer's records are consecutive and the query has short products */
    private void computeProducts(long address, short[] query, @Nullable NormCache norms, RowBuffer buffer) {
        int firstIndex = buffer.indexes[0];
        if (norms != null && shortWeights != null && norms.readNorms(firstIndex, buffer.count, buffer.squaredNorms)) {
            DotProductKernels.computeShortProducts(
                    address + (long) firstIndex * query.length, buffer.count, shortWeights, buffer.dots);
            return;
        }
        DotProductKernels.computeEmbeddingProducts(
                address, buffer.indexes, buffer.count, query, buffer.dots, buffer.squaredNorms);
        if (norms != null) {
            norms.writeNorms(firstIndex, buffer.count, buffer.squaredNorms);
        }
    }

    /** Removes nearly all rows below the positive {@code minimumScore}, without a square root or a division. */
    private void removeLowProducts(float minimumScore, RowBuffer buffer) {
        float factor = (float) ((1 - SQUARED_SCORE_TOLERANCE) * minimumScore * minimumScore * squaredNorm);
        int keptCount = 0;
        for (int start = 0; start < buffer.count; start += Long.SIZE) {
            long kept = SelectionKernels.selectProducts(buffer.dots, buffer.squaredNorms, start, factor)
                    & (-1L >>> -Math.min(Long.SIZE, buffer.count - start));
            for (; kept != 0; kept &= kept - 1, keptCount++) {
                int index = start + Long.numberOfTrailingZeros(kept);
                buffer.moveRow(index, keptCount);
                buffer.dots[keptCount] = buffer.dots[index];
                buffer.squaredNorms[keptCount] = buffer.squaredNorms[index];
            }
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
