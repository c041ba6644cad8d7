package io.tidemark.index.filter;

import static io.tidemark.index.filter.FieldColumn.ZONE_SLOT_COUNT;
import static io.tidemark.index.filter.RowMatcher.RANDOM_READ_COST;
import static io.tidemark.index.filter.RowMatcher.ROW_COST;

import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Tests whether rows have one of some ordinals by reading a {@link FieldColumn}. Not thread-safe. */
final class ColumnPredicate {
    private static final double SKETCH_ROW_COST = 0.06;
    private static final int ZONE_WORD_COUNT = ZONE_SLOT_COUNT / Long.SIZE;

    private final FieldColumn column;
    private final OrdinalSet ordinals;

    /** Most filters on a small source test no candidate. */
    private @Nullable OrdinalReader reader;

    ColumnPredicate(FieldColumn column, OrdinalSet ordinals) {
        this.column = column;
        this.ordinals = ordinals;
    }

    double estimateTestCost() {
        FieldShape shape = column.shape;
        return (shape.isSparse() ? RowMatcher.SEARCH_COST : RANDOM_READ_COST)
                + (shape.isMultiValued() ? RANDOM_READ_COST + ROW_COST * shape.valueCount() / shape.getSlotCount() : 0);
    }

    /** Returns the cost of {@link #addMatches} on all rows of the field. */
    double estimateScanCost() {
        FieldShape shape = column.shape;
        if (column.sketch != null && ordinals.members == null) {
            return SKETCH_ROW_COST * shape.getSlotCount();
        }
        return shape.getSlotCount() * (shape.isMultiValued() ? RANDOM_READ_COST : ROW_COST)
                + ROW_COST * shape.valueCount();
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
        UnsignedColumn sketch = ordinals.members == null ? column.sketch : null;
        long[] possibleWords = new long[ZONE_WORD_COUNT];
        long[] certainWords = column.sketchShift == 0 ? possibleWords : new long[ZONE_WORD_COUNT];
        RowBatch undecided = new RowBatch((slots, count) -> addMatchingSlots(slots, count, startRow, bits));
        int endSlot = column.countSlotsBelow(startRow + bits.length());
        for (int start = column.countSlotsBelow(startRow), end; start < endSlot; start = end) {
            int zone = start / ZONE_SLOT_COUNT;
            end = Math.min(endSlot, (zone + 1) * ZONE_SLOT_COUNT);
            if (column.getZoneFirstOrdinal(zone) >= ordinals.endOrdinal
                    || column.getZoneEndOrdinal(zone) <= ordinals.firstOrdinal) {
                continue;
            }
            int slot = start;
            if (sketch != null) {
                int wordCount = (end - start) / Long.SIZE;
                scanSketch(sketch.getRangeAddress(start, end - start), wordCount, possibleWords, certainWords);
                BitWords.orWords(bits.getBits(), column.shape.firstRow() + slot - startRow, certainWords, wordCount);
                for (int index = 0; index < wordCount && undecided.reserveSpace(); index++, slot += Long.SIZE) {
                    undecided.addWord(slot, possibleWords[index] & ~certainWords[index]);
                }
            }
            for (; slot < end && undecided.reserveSpace(); slot += Long.SIZE) {
                undecided.addWord(slot, BitWords.computeRangeMask(0, 0, end - slot));
            }
        }
        undecided.flush();
    }

    /** A byte of the sketch stands for several ordinals, of which the range can have all, some or none. */
    private void scanSketch(long address, int wordCount, long[] possibleWords, long[] certainWords) {
        int shift = column.sketchShift;
        int first = ordinals.firstOrdinal >>> shift;
        int end = ((ordinals.endOrdinal - 1) >>> shift) + 1;
        RangeKernels.selectBytes(address, first, end - first, possibleWords, wordCount);
        if (shift > 0) {
            int firstCertain = ((ordinals.firstOrdinal - 1) >> shift) + 1;
            int endCertain = ordinals.endOrdinal == column.missingOrdinal ? end : ordinals.endOrdinal >>> shift;
            RangeKernels.selectBytes(
                    address, firstCertain, Math.max(0, endCertain - firstCertain), certainWords, wordCount);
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
