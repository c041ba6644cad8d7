package io.tidemark.index.facet;

import io.tidemark.index.attribute.FieldColumn;
import io.tidemark.index.attribute.FieldIndex;
import io.tidemark.index.attribute.FieldPostings;
import io.tidemark.index.attribute.FieldShape;
import io.tidemark.index.attribute.RowBatch;
import io.tidemark.index.attribute.UnsignedColumn;
import io.tidemark.index.attribute.ValueStarts;
import io.tidemark.index.io.ProtectedRead;
import io.tidemark.index.spi.RowSet;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.FixedBitSet;

/** Counts the rows of a set that have each ordinal of a field, from its column or its postings. Not thread-safe. */
public final class OrdinalCounter {
    /** Bounds the heap. With more ordinals than counters, those with equal low bits take turns in one counter. */
    private static final int MAX_COUNTER_COUNT = 1 << 17;

    /** Each window chooses between the column and the postings. Its bitmap fits into the level 2 cache. */
    private static final int WINDOW_ROW_COUNT = 1 << 20;

    // In the units of FieldPostings.estimateCountCost: reading one row from the column, and finding one ordinal's
    // window.
    private static final int SCALAR_ROW_COST = 2;
    private static final int ARRAY_ROW_COST = 5;
    private static final int ORDINAL_COST = 1000;

    private static final int MAX_COPIED_BYTES = 4 * Long.BYTES;

    private final FieldColumn column;
    private final FieldPostings postings;
    private final CountVisitor visitor;
    private final int[] counts;

    /** For each counter, its ordinal. Empty if each ordinal has its own counter. */
    private final int[] owners;

    private byte[] copiedOrdinals = {};

    @FunctionalInterface
    public interface CountVisitor {
        /** Can be called several times for an ordinal, with counts that add up. */
        void visitCount(int ordinal, int rowCount);
    }

    private OrdinalCounter(FieldIndex field, long maxOrdinalCount, CountVisitor visitor) {
        column = field.column();
        postings = field.postings();
        this.visitor = visitor;
        counts = new int[BitUtil.nextHighestPowerOfTwo(Math.clamp(maxOrdinalCount, 1, MAX_COUNTER_COUNT))];
        owners = new int[column.missingOrdinal < counts.length ? 0 : counts.length];
    }

    static void countOrdinals(FieldIndex field, RowSet rowSet, CountVisitor visitor) {
        countOrdinals(field, rowSet, WINDOW_ROW_COUNT, visitor);
    }

    public static void countOrdinals(FieldIndex field, RowSet rowSet, int windowRowCount, CountVisitor visitor) {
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
        long postingCost = postings.estimateCountCost() * (endBit - startBit) / shape.spanRowCount()
                + (long) ORDINAL_COST * column.missingOrdinal;
        if (postingCost >= (long) rowCount * (shape.isMultiValued() ? ARRAY_ROW_COST : SCALAR_ROW_COST)) {
            ValueStarts starts = column.valueStarts;
            RowBatch batch = new RowBatch(
                    starts == null ? this::countScalars : (slots, count) -> countArrays(slots, count, starts));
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
            countOrdinal(ordinal, postings.countRows(slice, startOffset / Long.SIZE, offsets.getBits()));
        }
    }

    private boolean countScalars(int[] slots, int count) {
        for (int i = 0; i < count; i++) {
            slots[i] = column.ordinals.getInt(slots[i]);
        }
        for (int i = 0; i < count; i++) {
            countOrdinal(slots[i], 1);
        }
        return true;
    }

    /** Concatenates short arrays by copying whole words, because a loop over each one's values would be mispredicted. */
    private boolean countArrays(int[] slots, int count, ValueStarts starts) {
        UnsignedColumn ordinals = column.ordinals;
        int widthBytes = ordinals.getWidthBytes();
        copiedOrdinals = ArrayUtil.growNoCopy(copiedOrdinals, MAX_COPIED_BYTES * (count + 1));
        byte[] bytes = copiedOrdinals;
        int length = 0;
        try (var _ = ProtectedRead.beginRead()) {
            for (int i = 0; i < count; i++) {
                long word = starts.lowBytes().getWord(slots[i]);
                int valueCount = starts.decodeCount(word);
                long address = ordinals.getRangeAddress(starts.decodeStart(slots[i], word), valueCount);
                if ((long) valueCount * widthBytes > MAX_COPIED_BYTES) {
                    countLongArray(address, valueCount);
                    continue;
                }
                int offset = 0;
                do {
                    BitUtil.VH_LE_LONG.set(bytes, length + offset, UnsignedColumn.readWord(address + offset));
                    offset += Long.BYTES;
                } while (offset < valueCount * widthBytes);
                length += valueCount * widthBytes;
            }
        }
        int mask = -1 >>> (Integer.SIZE - Byte.SIZE * widthBytes);
        for (int i = 0, valueCount = length / widthBytes; i < valueCount; i++) {
            countOrdinal((int) BitUtil.VH_LE_INT.get(bytes, i * widthBytes) & mask, 1);
        }
        return true;
    }

    private void countLongArray(long address, int valueCount) {
        for (int i = 0; i < valueCount; i++) {
            countOrdinal(column.ordinals.getUncheckedInt(address, i), 1);
        }
    }

    private void countOrdinal(int ordinal, int rowCount) {
        int index = ordinal & (counts.length - 1);
        if (owners.length > 0 && owners[index] != ordinal) {
            flushCounter(index);
            owners[index] = ordinal;
        }
        counts[index] += rowCount;
    }

    private void flushCounter(int index) {
        int ordinal = owners.length > 0 ? owners[index] : index;
        if (counts[index] > 0 && ordinal != column.missingOrdinal) {
            visitor.visitCount(ordinal, counts[index]);
        }
        counts[index] = 0;
    }
}
