package io.tidemark.index.filter;

import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.FixedBitSet;

/** Counts the rows of a set that have each ordinal of a field, from its column or its postings. Not thread-safe. */
final class OrdinalCounter {
    /** Bounds the heap. With more ordinals than counters, those with equal low bits take turns in one counter. */
    private static final int MAX_COUNTER_COUNT = 1 << 17;

    // Reading this many postings takes about as long as reading one row from the column, or finding one ordinal's
    // postings.
    private static final int POSTINGS_PER_SCALAR_ROW = 2;
    private static final int POSTINGS_PER_ARRAY_ROW = 14;
    private static final int POSTINGS_PER_ORDINAL = 10;

    private final FieldColumn column;
    private final CountVisitor visitor;
    private final int[] counts;

    /** For each counter, its ordinal plus one, or 0. */
    private final int[] owners;

    private final int[] sampleSlots;

    @FunctionalInterface
    interface CountVisitor {
        /** Can be called several times for an ordinal, with counts that add up. {@code sampleRow} has the ordinal. */
        void visitCount(int ordinal, int rowCount, int sampleRow);
    }

    private OrdinalCounter(FieldColumn column, long maxOrdinalCount, CountVisitor visitor) {
        this.column = column;
        this.visitor = visitor;
        counts = new int[BitUtil.nextHighestPowerOfTwo(Math.clamp(maxOrdinalCount, 1, MAX_COUNTER_COUNT))];
        owners = new int[counts.length];
        sampleSlots = new int[counts.length];
    }

    static void countOrdinals(FieldIndex field, RowSet rowSet, CountVisitor visitor) {
        FieldColumn column = field.column();
        int startRow = rowSet.getSourceRow(0);
        long columnCost = (long) rowSet.bits().approximateCardinality()
                * (column.shape.isMultiValued() ? POSTINGS_PER_ARRAY_ROW : POSTINGS_PER_SCALAR_ROW);
        if (field.postings().getElementCount() + (long) POSTINGS_PER_ORDINAL * column.missingOrdinal < columnCost) {
            countPostings(field, rowSet.bits(), startRow, visitor);
            return;
        }
        int startSlot = column.countSlotsBelow(startRow);
        int endSlot = column.countSlotsBelow(startRow + rowSet.bits().length());
        long valueCount = column.getValueStart(endSlot) - column.getValueStart(startSlot);
        OrdinalCounter counter = new OrdinalCounter(column, Math.min(column.missingOrdinal + 1L, valueCount), visitor);
        OrdinalReader reader = new OrdinalReader(column, Math.min(RowBatch.CAPACITY, endSlot - startSlot));
        RowBatch batch = new RowBatch((slots, count) -> counter.countSlots(slots, count, reader));
        column.listSlots(startSlot, endSlot, startRow, rowSet.bits(), batch);
        batch.flush();
        for (int index = 0; index < counter.counts.length; index++) {
            counter.flushCounter(index);
        }
    }

    private static void countPostings(FieldIndex field, FixedBitSet bits, int startRow, CountVisitor visitor) {
        FieldShape shape = field.column().shape;
        int startOffset = shape.clampOffset(startRow);
        int length = shape.clampOffset(startRow + bits.length()) - startOffset;
        if (length == 0) {
            return;
        }
        FixedBitSet offsets = new FixedBitSet(shape.spanRowCount());
        FixedBitSet.orRange(bits, shape.firstRow() + startOffset - startRow, offsets, startOffset, length);
        FieldPostings postings = field.postings();
        for (int ordinal = 0; ordinal < field.dictionary().size(); ordinal++) {
            FieldPostings.Slice slice = postings.slicePostings(ordinal, ordinal + 1);
            int rowCount = postings.countRows(slice, offsets);
            if (rowCount > 0) {
                visitor.visitCount(ordinal, rowCount, postings.getFirstRow(slice));
            }
        }
    }

    private boolean countSlots(int[] slots, int slotCount, OrdinalReader reader) {
        for (int i = 0; i < slotCount; i++) {
            reader.slots[i] = slots[i];
        }
        reader.startBatch(slotCount);
        for (int count = reader.readOrdinals(); count > 0; count = reader.readOrdinals()) {
            for (int i = 0; i < count; i++) {
                countOrdinal((int) reader.ordinals[i], slots[reader.slotIndexes[i]]);
            }
        }
        return true;
    }

    private void countOrdinal(int ordinal, int slot) {
        int index = ordinal & (counts.length - 1);
        if (owners[index] != ordinal + 1) {
            flushCounter(index);
            owners[index] = ordinal + 1;
            sampleSlots[index] = slot;
        }
        counts[index]++;
    }

    private void flushCounter(int index) {
        if (counts[index] > 0 && owners[index] - 1 != column.missingOrdinal) {
            visitor.visitCount(owners[index] - 1, counts[index], column.getRow(sampleSlots[index]));
        }
        counts[index] = 0;
    }
}
