package io.tidemark.index.filter;

import static io.tidemark.index.attribute.FieldColumn.ZONE_SLOT_COUNT;
import static io.tidemark.index.filter.RowMatcher.RANDOM_READ_COST;

import io.tidemark.index.attribute.FieldColumn;
import io.tidemark.index.attribute.FieldShape;
import io.tidemark.index.attribute.OrdinalReader;
import io.tidemark.index.attribute.RangeKernels;
import io.tidemark.index.attribute.RangeKernels.ByteRange;
import io.tidemark.index.attribute.RowBatch;
import io.tidemark.index.attribute.UnsignedColumn;
import io.tidemark.index.io.ProtectedRead;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Tests whether rows have one of some ordinals by reading a {@link FieldColumn}. Not thread-safe. */
final class ColumnPredicate {
    /** Reading and testing one cached ordinal. */
    private static final double VALUE_COST = 4;

    private static final double SKETCH_ROW_COST = 0.1;
    private static final int MAX_SCAN_SLOT_COUNT = 16 * ZONE_SLOT_COUNT;

    private final FieldColumn column;
    private final OrdinalSet ordinals;

    /** Most filters on a small source test no candidate. */
    private @Nullable OrdinalReader reader;

    private long[] edges = {};

    ColumnPredicate(FieldColumn column, OrdinalSet ordinals) {
        this.column = column;
        this.ordinals = ordinals;
    }

    double estimateTestCost() {
        FieldShape shape = column.shape;
        return (shape.isSparse() ? RowMatcher.SEARCH_COST : RANDOM_READ_COST)
                + (shape.isMultiValued()
                        ? RANDOM_READ_COST + VALUE_COST * shape.valueCount() / shape.getSlotCount()
                        : 0);
    }

    /** Returns the cost of {@link #addMatches} on all rows of the field. */
    double estimateScanCost() {
        FieldShape shape = column.shape;
        if (column.sketch != null && ordinals.members == null) {
            return SKETCH_ROW_COST * shape.getSlotCount();
        }
        return VALUE_COST * (shape.getSlotCount() + (shape.isMultiValued() ? shape.valueCount() : 0));
    }

    /** See {@link RowMatcher#testRows}. */
    long testRows(int[] rows, int start, long candidates) {
        long[] slots = getReader().slots;
        long withSlot = candidates;
        int count = 0;
        for (long remaining = candidates; remaining != 0; remaining &= remaining - 1) {
            int slot = column.findSlot(rows[start + Long.numberOfTrailingZeros(remaining)]);
            if (slot >= 0) {
                slots[count++] = slot;
            } else {
                withSlot ^= Long.lowestOneBit(remaining);
            }
        }
        return Long.expand(testSlots(count), withSlot);
    }

    private OrdinalReader getReader() {
        if (reader == null) {
            reader = new OrdinalReader(column, Long.SIZE);
        }
        return reader;
    }

    /** Returns a bit for each of the reader's first {@code slotCount} slots. */
    private long testSlots(int slotCount) {
        OrdinalReader batch = getReader();
        batch.startBatch(slotCount);
        long matches = 0;
        for (int count = batch.readOrdinals(); count > 0; count = batch.readOrdinals()) {
            matches |= ordinals.findMembers(batch.ordinals, batch.slotIndexes, count);
        }
        return matches;
    }

    /** See {@link RowMatcher#addMatches}. */
    void addMatches(int startRow, FixedBitSet bits) {
        RowBatch undecided = new RowBatch((slots, count) -> addMatchingSlots(slots, count, startRow, bits));
        int endSlot = column.countSlotsBelow(startRow + bits.length());
        for (int start = column.countSlotsBelow(startRow), end; start < endSlot; start = end) {
            end = FieldColumn.findZoneEnd(start, endSlot);
            if (!overlapsZone(start)) {
                continue;
            }
            while (end < endSlot && end - start < MAX_SCAN_SLOT_COUNT && overlapsZone(end)) {
                end = FieldColumn.findZoneEnd(end, endSlot);
            }
            if (column.sketch != null && ordinals.members == null) {
                scanSketch(column.sketch, start, end, column.shape.firstRow() - startRow, bits, undecided);
            } else {
                undecided.addRange(start, end);
            }
        }
        undecided.flush();
    }

    private boolean overlapsZone(int slot) {
        int zone = slot / ZONE_SLOT_COUNT;
        return column.getZoneFirstOrdinal(zone) < ordinals.endOrdinal
                && column.getZoneEndOrdinal(zone) > ordinals.firstOrdinal;
    }

    /**
     * A byte of the sketch stands for several ordinals, of which the range can have all, some or none.
     *
     * @param firstBit the bit of slot 0
     */
    private void scanSketch(
            UnsignedColumn sketch, int startSlot, int endSlot, int firstBit, FixedBitSet bits, RowBatch undecided) {
        int startWord = Math.ceilDiv(firstBit + startSlot, Long.SIZE);
        int endWord = (firstBit + endSlot) / Long.SIZE;
        if (startWord >= endWord) {
            undecided.addRange(startSlot, endSlot);
            return;
        }
        int alignedStart = Long.SIZE * startWord - firstBit;
        int alignedEnd = Long.SIZE * endWord - firstBit;
        undecided.addRange(startSlot, alignedStart);
        undecided.addRange(alignedEnd, endSlot);
        int shift = column.sketchShift;
        int outerEnd = ((ordinals.endOrdinal - 1) >> shift) + 1;
        ByteRange outer = new ByteRange(ordinals.firstOrdinal >> shift, outerEnd);
        ByteRange inner = new ByteRange(
                ((ordinals.firstOrdinal - 1) >> shift) + 1,
                ordinals.endOrdinal == column.missingOrdinal ? outerEnd : ordinals.endOrdinal >> shift);
        edges = ArrayUtil.growNoCopy(edges, 2 * (endWord - startWord));
        int edgeEnd;
        try (var _ = ProtectedRead.beginRead()) {
            long address = sketch.getRangeAddress(alignedStart, alignedEnd - alignedStart);
            edgeEnd = RangeKernels.addBytes(address, inner, outer, bits.getBits(), startWord, endWord, edges);
        }
        for (int i = 0; i < edgeEnd && undecided.reserveSpace(); i += 2) {
            undecided.addWord(Long.SIZE * (int) edges[i + 1] - firstBit, edges[i]);
        }
    }

    private boolean addMatchingSlots(int[] slots, int count, int startRow, FixedBitSet bits) {
        long[] group = getReader().slots;
        for (int start = 0; start < count; start += Long.SIZE) {
            int groupSize = Math.min(Long.SIZE, count - start);
            for (int i = 0; i < groupSize; i++) {
                group[i] = slots[start + i];
            }
            for (long matches = testSlots(groupSize); matches != 0; matches &= matches - 1) {
                bits.set(column.getRow(slots[start + Long.numberOfTrailingZeros(matches)]) - startRow);
            }
        }
        return true;
    }
}
