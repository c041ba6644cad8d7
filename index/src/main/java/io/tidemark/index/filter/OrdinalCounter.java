package io.tidemark.index.filter;

import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.FixedBitSet;

/** Counts the rows of a set that have each ordinal of a field, from its column or its postings. Not thread-safe. */
final class OrdinalCounter {
    /** Bounds the heap. With more ordinals than counters, those with equal low bits take turns in one counter. */
    private static final int MAX_COUNTER_COUNT = 1 << 17;

    /** Each window chooses between the column and the postings. Its bitmap fits into the level 2 cache. */
    private static final int WINDOW_ROW_COUNT = 1 << 20;

    // Reading this many postings takes about as long as reading one row from the column, or finding one ordinal's
    // postings.
    private static final int POSTINGS_PER_SCALAR_ROW = 4;
    private static final int POSTINGS_PER_ARRAY_ROW = 14;
    private static final int POSTINGS_PER_ORDINAL = 200;

    private final FieldColumn column;
    private final FieldPostings postings;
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

    private OrdinalCounter(FieldIndex field, long maxOrdinalCount, CountVisitor visitor) {
        column = field.column();
        postings = field.postings();
        this.visitor = visitor;
        counts = new int[BitUtil.nextHighestPowerOfTwo(Math.clamp(maxOrdinalCount, 1, MAX_COUNTER_COUNT))];
        owners = new int[counts.length];
        sampleSlots = new int[counts.length];
    }

    static void countOrdinals(FieldIndex field, RowSet rowSet, CountVisitor visitor) {
        countOrdinals(field, rowSet, WINDOW_ROW_COUNT, visitor);
    }

    static void countOrdinals(FieldIndex field, RowSet rowSet, int windowRowCount, CountVisitor visitor) {
        FieldColumn column = field.column();
        FixedBitSet bits = rowSet.bits();
        int startRow = rowSet.getSourceRow(0);
        int startSlot = column.countSlotsBelow(startRow);
        int endSlot = column.countSlotsBelow(startRow + bits.length());
        if (startSlot >= endSlot) {
            return;
        }
        long valueCount = column.getValueStart(endSlot) - column.getValueStart(startSlot);
        OrdinalCounter counter = new OrdinalCounter(field, Math.min(column.missingOrdinal + 1L, valueCount), visitor);
        int endBit = column.getRow(endSlot - 1) + 1 - startRow;
        for (int bit = column.getRow(startSlot) - startRow; bit < endBit; ) {
            int firstBit = bits.nextSetBit(bit, endBit);
            if (firstBit >= endBit) {
                break;
            }
            bit = firstBit + Math.min(windowRowCount, endBit - firstBit);
            counter.countWindow(bits, startRow, firstBit, bits.prevSetBit(bit - 1) + 1);
        }
        for (int index = 0; index < counter.counts.length; index++) {
            counter.flushCounter(index);
        }
    }

    /** Counts bits [startBit, endBit), whose rows are in the field's span. Bit 0 is {@code startRow}. */
    private void countWindow(FixedBitSet bits, int startRow, int startBit, int endBit) {
        FieldShape shape = column.shape;
        int rowCount = bits.cardinality(startBit, endBit);
        long postingCost = postings.getElementCount() * (endBit - startBit) / shape.spanRowCount()
                + (long) POSTINGS_PER_ORDINAL * column.missingOrdinal;
        if (postingCost
                >= (long) rowCount * (shape.isMultiValued() ? POSTINGS_PER_ARRAY_ROW : POSTINGS_PER_SCALAR_ROW)) {
            OrdinalReader reader = new OrdinalReader(column, Math.min(RowBatch.CAPACITY, rowCount));
            RowBatch batch = new RowBatch((slots, count) -> countSlots(slots, count, reader));
            column.listSlots(
                    column.countSlotsBelow(startRow + startBit),
                    column.countSlotsBelow(startRow + endBit),
                    startRow,
                    bits,
                    batch);
            batch.flush();
            return;
        }
        int startOffset = startRow + startBit - shape.firstRow();
        FixedBitSet offsets = new FixedBitSet(startOffset % Long.SIZE + endBit - startBit);
        FixedBitSet.orRange(bits, startBit, offsets, startOffset % Long.SIZE, endBit - startBit);
        for (int ordinal = 0; ordinal < column.missingOrdinal; ordinal++) {
            FieldPostings.Slice slice = postings.slicePostings(ordinal, ordinal + 1);
            int count = postings.countRows(slice, startOffset / Long.SIZE, offsets.getBits());
            if (count > 0) {
                countOrdinal(ordinal, count, column.findSlot(postings.getFirstRow(slice)));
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
                countOrdinal((int) reader.ordinals[i], 1, slots[reader.slotIndexes[i]]);
            }
        }
        return true;
    }

    private void countOrdinal(int ordinal, int rowCount, int slot) {
        int index = ordinal & (counts.length - 1);
        if (owners[index] != ordinal + 1) {
            flushCounter(index);
            owners[index] = ordinal + 1;
            sampleSlots[index] = slot;
        }
        counts[index] += rowCount;
    }

    private void flushCounter(int index) {
        if (counts[index] > 0 && owners[index] - 1 != column.missingOrdinal) {
            visitor.visitCount(owners[index] - 1, counts[index], column.getRow(sampleSlots[index]));
        }
        counts[index] = 0;
    }
}
