package io.tidemark.index.vector;

import static io.tidemark.index.vector.VectorStorage.BLOCK_ROW_COUNT;
import static io.tidemark.index.vector.VectorStorage.CACHE_LINE_BYTES;

import com.google.protobuf.ByteString;
import io.tidemark.index.io.Columns;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The client vectors of one collection in one head or segment, as slots in row order. A head replaces its table for each
 * row; the versions share their memory, in which a written slot never changes.
 *
 * @param codes indexed [block][word][slot in block], so that one load reads one word of many {@link SignQuantizer} codes
 * @param vectors indexed [slot]: the squared norm as a float64, then the components
 * @param firstRow the row of slot 0 in a segment, where the rows are consecutive
 * @param slotRows the row of each slot in a head; null in a segment
 */
@SuppressWarnings("ArrayRecordComponent")
record FloatTable(
        int dimensionCount,
        int slotCount,
        MemorySegment codes,
        MemorySegment vectors,
        int firstRow,
        int @Nullable [] slotRows) {
    static final ValueLayout.OfFloat FLOAT = ValueLayout.JAVA_FLOAT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    static final int WORD_STRIDE_BYTES = BLOCK_ROW_COUNT * Integer.BYTES;

    private static final ValueLayout.OfDouble DOUBLE =
            ValueLayout.JAVA_DOUBLE_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    static FloatTable createEmpty(int dimensionCount) {
        return new FloatTable(dimensionCount, 0, MemorySegment.NULL, MemorySegment.NULL, 0, new int[0]);
    }

    static float[] parseVector(ByteString littleEndianFloats) {
        if (littleEndianFloats.size() % Float.BYTES != 0) {
            throw new IllegalArgumentException(
                    "vector has " + littleEndianFloats.size() + " bytes; expected a multiple of " + Float.BYTES);
        }
        float[] vector = new float[littleEndianFloats.size() / Float.BYTES];
        littleEndianFloats
                .asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .asFloatBuffer()
                .get(vector);
        return vector;
    }

    /** Sums in component order, as the score's definition does. */
    static double computeSquaredNorm(float[] vector) {
        double sum = 0;
        for (float component : vector) {
            sum += (double) component * component;
        }
        return sum;
    }

    static int computeSlotBytes(int dimensionCount) {
        return Double.BYTES + dimensionCount * Float.BYTES;
    }

    static long computeCodeBytes(int dimensionCount, int slotCount) {
        return (long) Math.ceilDiv(slotCount, BLOCK_ROW_COUNT)
                * SignQuantizer.countCodeWords(dimensionCount)
                * WORD_STRIDE_BYTES;
    }

    long getSizeBytes() {
        return codes.byteSize() + vectors.byteSize();
    }

    int getRow(int slot) {
        return slotRows == null ? firstRow + slot : slotRows[slot];
    }

    /** Returns the number of slots whose row is below {@code row}. */
    int findSlot(int row) {
        if (slotRows == null) {
            return row - firstRow;
        }
        int index = Arrays.binarySearch(slotRows, 0, slotCount, row);
        return index >= 0 ? index : -index - 1;
    }

    long getSlotOffset(int slot) {
        return (long) slot * computeSlotBytes(dimensionCount);
    }

    long getComponentOffset(int slot) {
        return getSlotOffset(slot) + Double.BYTES;
    }

    double getSquaredNorm(int slot) {
        return vectors.get(DOUBLE, getSlotOffset(slot));
    }

    int getCodeWord(int slot, int word) {
        return codes.get(Columns.INT, computeCodeOffset(slot, word));
    }

    float[] readVector(int slot) {
        float[] vector = new float[dimensionCount];
        MemorySegment.copy(vectors, FLOAT, getComponentOffset(slot), vector, 0, dimensionCount);
        return vector;
    }

    /** Returns a head's table with one more slot. */
    FloatTable appendRow(int row, float[] vector) {
        if (slotRows == null || vector.length != dimensionCount) {
            throw new IllegalArgumentException(
                    "vector has " + vector.length + " components; expected " + dimensionCount + " in a head");
        }
        int capacity = slotCount < slotRows.length ? slotRows.length : Math.max(1, 2 * slotCount);
        int[] rows = capacity == slotRows.length ? slotRows : Arrays.copyOf(slotRows, capacity);
        rows[slotCount] = row;
        FloatTable table = new FloatTable(
                dimensionCount,
                slotCount + 1,
                ensureSize(codes, computeCodeBytes(dimensionCount, capacity)),
                ensureSize(vectors, getSlotOffset(capacity)),
                0,
                rows);
        table.writeSlot(slotCount, vector);
        return table;
    }

    /** The garbage collector frees the memory, because searches hold no reference count on it. */
    private static MemorySegment ensureSize(MemorySegment memory, long sizeBytes) {
        return memory.byteSize() == sizeBytes
                ? memory
                : Arena.ofAuto().allocate(sizeBytes, CACHE_LINE_BYTES).copyFrom(memory);
    }

    private void writeSlot(int slot, float[] vector) {
        double squaredNorm = computeSquaredNorm(vector);
        vectors.set(DOUBLE, getSlotOffset(slot), squaredNorm);
        MemorySegment.copy(vector, 0, vectors, FLOAT, getComponentOffset(slot), dimensionCount);
        int[] code = SignQuantizer.encodeRow(vector, squaredNorm);
        for (int word = 0; word < code.length; word++) {
            codes.set(Columns.INT, computeCodeOffset(slot, word), code[word]);
        }
    }

    private long computeCodeOffset(int slot, int word) {
        int lane = slot % BLOCK_ROW_COUNT;
        return computeCodeBytes(dimensionCount, slot - lane) + (word * WORD_STRIDE_BYTES + lane * Integer.BYTES);
    }
}
