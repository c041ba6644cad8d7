package io.tidemark.index.filter;

import static io.tidemark.index.filter.FieldColumn.ZONE_SLOT_COUNT;
import static io.tidemark.index.filter.RowMatcher.RANDOM_READ_COST;
import static io.tidemark.index.filter.RowMatcher.ROW_COST;

import org.apache.lucene.util.FixedBitSet;

/** Tests whether rows have one of some ordinals by reading a {@link FieldColumn}. Not thread-safe. */
final class ColumnPredicate {
    /** This many values of an array are tested without a branch on its length, which would be mispredicted. */
    private static final int UNROLLED_VALUE_COUNT = 4;

    private static final double SKETCH_ROW_COST = 0.06;
    private static final int ZONE_WORD_COUNT = ZONE_SLOT_COUNT / Long.SIZE;

    private final FieldColumn column;
    private final OrdinalSet ordinals;

    /** The start and the end of each candidate's values. */
    private long[] valueBounds = {};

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
        return column.shape.isMultiValued()
                ? testArrays(rows, start, candidates)
                : testScalars(rows, start, candidates);
    }

    private long testScalars(int[] rows, int start, long candidates) {
        long matches = 0;
        for (long remaining = candidates; remaining != 0; remaining &= remaining - 1) {
            int index = Long.numberOfTrailingZeros(remaining);
            int slot = column.findSlot(rows[start + index]);
            if (slot >= 0) {
                matches |= ordinals.mayContain(column.ordinals.getInt(slot)) << index;
            }
        }
        return ordinals.isTableExact ? matches : verifyRows(rows, start, matches);
    }

    /** Each loop has at most one cache miss for a candidate, and no branch on its result, so that the misses overlap. */
    private long testArrays(int[] rows, int start, long candidates) {
        long matches = 0;
        long longArrays = 0;
        for (long remaining = readValueBounds(rows, start, candidates); remaining != 0; remaining &= remaining - 1) {
            int index = Long.numberOfTrailingZeros(remaining);
            long first = valueBounds[2 * index];
            int lastStep = (int) (valueBounds[2 * index + 1] - 1 - first);
            long match = 0;
            for (int step = 0; step < UNROLLED_VALUE_COUNT; step++) {
                match |= ordinals.mayContain(column.ordinals.getInt(first + Math.min(step, lastStep)));
            }
            matches |= match << index;
            longArrays |= (long) ((UNROLLED_VALUE_COUNT - 1 - lastStep) >>> 31) << index;
        }
        long certain = ordinals.isTableExact ? matches : 0;
        return certain | verifyRows(rows, start, (matches | longArrays) & ~certain);
    }

    /** Fills {@link #valueBounds}, and returns the candidates that have a value. */
    private long readValueBounds(int[] rows, int start, long candidates) {
        if (valueBounds.length == 0) {
            valueBounds = new long[2 * Long.SIZE];
        }
        long nonEmpty = 0;
        for (long remaining = candidates; remaining != 0; remaining &= remaining - 1) {
            int index = Long.numberOfTrailingZeros(remaining);
            int slot = column.findSlot(rows[start + index]);
            if (slot >= 0) {
                long first = column.getValueStart(slot);
                long end = column.getValueStart(slot + 1);
                valueBounds[2 * index] = first;
                valueBounds[2 * index + 1] = end;
                nonEmpty |= ((first - end) >>> 63) << index;
            }
        }
        return nonEmpty;
    }

    /** Each of the {@code candidates} has a slot. */
    private long verifyRows(int[] rows, int start, long candidates) {
        long matches = 0;
        for (long remaining = candidates; remaining != 0; remaining &= remaining - 1) {
            if (testSlot(column.findSlot(rows[start + Long.numberOfTrailingZeros(remaining)]))) {
                matches |= Long.lowestOneBit(remaining);
            }
        }
        return matches;
    }

    private boolean testSlot(int slot) {
        for (long index = column.getValueStart(slot), end = column.getValueStart(slot + 1); index != end; index++) {
            if (ordinals.contains(column.ordinals.getInt(index))) {
                return true;
            }
        }
        return false;
    }

    /** See {@link RowMatcher#addMatches}. */
    void addMatches(int startRow, FixedBitSet bits) {
        UnsignedColumn sketch = ordinals.members == null ? column.sketch : null;
        long[] possibleWords = new long[ZONE_WORD_COUNT];
        long[] certainWords = column.sketchShift == 0 ? possibleWords : new long[ZONE_WORD_COUNT];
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
                for (int index = 0; index < wordCount; index++, slot += Long.SIZE) {
                    long word = certainWords[index] | testWord(slot, possibleWords[index] & ~certainWords[index]);
                    BitWords.orWord(bits.getBits(), column.shape.firstRow() + slot - startRow, word);
                }
            }
            for (; slot < end; slot++) {
                if (testSlot(slot)) {
                    bits.set(column.getRow(slot) - startRow);
                }
            }
        }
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

    /** Tests slot {@code firstSlot + i} of a single-valued field against a range, for each bit {@code i} of {@code slots}. */
    private long testWord(int firstSlot, long slots) {
        long matches = 0;
        for (long remaining = slots; remaining != 0; remaining &= remaining - 1) {
            int index = Long.numberOfTrailingZeros(remaining);
            matches |= ordinals.mayContain(column.ordinals.getInt((long) firstSlot + index)) << index;
        }
        return matches;
    }
}
