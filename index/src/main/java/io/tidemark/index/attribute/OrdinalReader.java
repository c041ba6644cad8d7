package io.tidemark.index.attribute;

/**
 * Reads the ordinals of a batch of slots into flat arrays. Each step is a short loop without a branch on what it loads, so that its
 * cache misses overlap. Not thread-safe.
 */
public final class OrdinalReader {
    /** The indexes of this many values of an array are listed without a branch on its length, which would be mispredicted. */
    private static final int UNROLLED_VALUE_COUNT = 4;

    private static final int VALUES_PER_SLOT = 4;

    /** The caller fills this before {@link #startBatch}. */
    public final long[] slots;

    /** The results of {@link #readOrdinals}. They can include the column's missing ordinal. */
    public final long[] ordinals;

    /** For each of {@link #ordinals}, the index of its slot in {@link #slots}. */
    public final int[] slotIndexes;

    private final FieldColumn column;

    // For each slot of a multi-valued column, the values that remain to be read.
    private final long[] valueStarts;
    private final int[] valueCounts;

    private int slotCount;
    private int nextIndex;

    public OrdinalReader(FieldColumn column, int maxSlotCount) {
        this.column = column;
        boolean isMultiValued = column.valueStarts != null;
        slots = new long[maxSlotCount];
        ordinals = new long[isMultiValued ? VALUES_PER_SLOT * maxSlotCount + UNROLLED_VALUE_COUNT : maxSlotCount];
        slotIndexes = new int[ordinals.length];
        for (int index = 0; index < maxSlotCount; index++) {
            slotIndexes[index] = index;
        }
        valueStarts = new long[isMultiValued ? maxSlotCount : 0];
        valueCounts = new int[valueStarts.length];
    }

    public void startBatch(int count) {
        slotCount = count;
        nextIndex = 0;
        ValueStarts starts = column.valueStarts;
        if (starts != null) {
            starts.lowBytes().gatherWords(slots, valueStarts, count);
            for (int i = 0; i < count; i++) {
                valueCounts[i] = starts.decodeCount(valueStarts[i]);
                valueStarts[i] = starts.decodeStart((int) slots[i], valueStarts[i]);
            }
        }
    }

    /** Reads the next ordinals of the batch, and returns their number, which is 0 at the end. */
    public int readOrdinals() {
        if (column.valueStarts == null) {
            int count = slotCount;
            column.ordinals.gatherValues(slots, ordinals, count);
            slotCount = 0;
            return count;
        }
        int count = listValueIndexes();
        column.ordinals.gatherValues(ordinals, ordinals, count);
        return count;
    }

    private int listValueIndexes() {
        int count = 0;
        int index = nextIndex;
        while (index < slotCount && count + UNROLLED_VALUE_COUNT <= ordinals.length) {
            long start = valueStarts[index];
            for (int step = 0; step < UNROLLED_VALUE_COUNT; step++) {
                ordinals[count + step] = start + step;
                slotIndexes[count + step] = index;
            }
            if (valueCounts[index] <= UNROLLED_VALUE_COUNT) {
                count += valueCounts[index++];
            } else {
                count += UNROLLED_VALUE_COUNT;
                valueStarts[index] += UNROLLED_VALUE_COUNT;
                valueCounts[index] -= UNROLLED_VALUE_COUNT;
            }
        }
        nextIndex = index;
        return count;
    }
}
