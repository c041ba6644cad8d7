package io.tidemark.index.vector;

import static io.tidemark.index.vector.ProductQuantizer.SUBSPACE_COUNT;
import static io.tidemark.text.Embedding.DIMENSION_COUNT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Off-heap codes and vectors in row order.
 *
 * @param codes indexed [block][subspace][row in block], so that one load reads one subspace of 64 rows
 * @param vectors indexed [row][component], one cache line a row
 */
record VectorStorage(MemorySegment codes, MemorySegment vectors) {
    static final int BLOCK_ROW_COUNT = Long.SIZE;
    static final int BLOCK_BYTES = BLOCK_ROW_COUNT * SUBSPACE_COUNT;
    static final int CACHE_LINE_BYTES = 64;

    /** Returns zeroed storage that the garbage collector frees, because searches hold no reference count on it. */
    static VectorStorage allocateRows(int rowCount) {
        return wrapBody(Arena.ofAuto().allocate(computeBodyBytes(rowCount), CACHE_LINE_BYTES), rowCount);
    }

    /** Wraps the start of a segment body: the codes, padded to a whole block, then the vectors. */
    static VectorStorage wrapBody(MemorySegment body, int rowCount) {
        long codeBytes = computeCodeBytes(rowCount);
        return new VectorStorage(
                body.asSlice(0, codeBytes), body.asSlice(codeBytes, (long) rowCount * DIMENSION_COUNT));
    }

    static long computeBodyBytes(int rowCount) {
        return computeCodeBytes(rowCount) + (long) rowCount * DIMENSION_COUNT;
    }

    static long computeCodeBytes(int rowCount) {
        return (long) Math.ceilDiv(rowCount, BLOCK_ROW_COUNT) * BLOCK_BYTES;
    }

    int getRowCapacity() {
        return (int) (vectors.byteSize() / DIMENSION_COUNT);
    }

    VectorStorage copyWithCapacity(int rowCapacity) {
        VectorStorage copy = allocateRows(rowCapacity);
        copy.codes.copyFrom(codes);
        copy.vectors.copyFrom(vectors);
        return copy;
    }

    void writeRow(int row, byte[] vector) {
        MemorySegment.copy(vector, 0, vectors, JAVA_BYTE, (long) row * DIMENSION_COUNT, DIMENSION_COUNT);
        byte[] rowCodes = ProductQuantizer.encodeVector(vector);
        for (int subspace = 0; subspace < SUBSPACE_COUNT; subspace++) {
            codes.set(JAVA_BYTE, computeCodeOffset(row, subspace), rowCodes[subspace]);
        }
    }

    byte getCode(int row, int subspace) {
        return codes.get(JAVA_BYTE, computeCodeOffset(row, subspace));
    }

    void readVector(int row, byte[] destination, int destinationOffset) {
        MemorySegment.copy(
                vectors, JAVA_BYTE, (long) row * DIMENSION_COUNT, destination, destinationOffset, DIMENSION_COUNT);
    }

    private static long computeCodeOffset(int row, int subspace) {
        return (long) (row / BLOCK_ROW_COUNT) * BLOCK_BYTES + (subspace * BLOCK_ROW_COUNT + row % BLOCK_ROW_COUNT);
    }
}
