package io.tidemark.index.attribute;

import java.util.Objects;
import java.util.function.IntPredicate;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The ascending ordinals of each row in one field. The column has a <i>slot</i> for each row of the field's span or, if the field
 * is sparse, for each row with a value. A <i>zone</i> of slots records its lowest and highest ordinal. Immutable.
 */
public final class FieldColumn {
    public static final int ZONE_SLOT_COUNT = 1 << 10;

    /** The byte of a slot without a value in a separate {@link #sketch}. */
    static final int MISSING_SKETCH_VALUE = 255;

    public final FieldShape shape;

    /** By slot, with {@link #missingOrdinal} for no value; in a multi-valued field, by {@link #getValueStart}. */
    public final UnsignedColumn ordinals;

    /** By slot, {@code ordinal >>> sketchShift} in one byte, which decides a range for most rows. */
    public final @Nullable UnsignedColumn sketch;

    public final int sketchShift;

    /** The number of ordinals. */
    public final int missingOrdinal;

    /** Null unless a row has several values. */
    public final @Nullable ValueStarts valueStarts;

    /** Null unless the field is sparse. */
    private final @Nullable UnsignedColumn slotOffsets;

    /** For each zone, its lowest ordinal and then its highest plus one. Both are 0 in a zone without values. */
    private final UnsignedColumn zones;

    FieldColumn(FieldShape shape, int ordinalCount, boolean isInteger, PartReader reader) {
        this.shape = shape;
        missingOrdinal = ordinalCount;
        int widthBytes = UnsignedColumn.computeWidthBytes(ordinalCount);
        ordinals = reader.readColumn(widthBytes);
        zones = reader.readColumn(widthBytes);
        slotOffsets = shape.isSparse() ? reader.readColumn(shape.getOffsetWidthBytes()) : null;
        valueStarts = shape.isMultiValued() ? ValueStarts.readStarts(reader) : null;
        sketchShift = computeSketchShift(shape, ordinalCount, isInteger);
        if (sketchShift > 0) {
            sketch = reader.readColumn(1);
        } else {
            sketch = widthBytes == 1 && slotOffsets == null && valueStarts == null ? ordinals : null;
        }
        // Queries allocate arrays by these counts.
        Objects.checkIndex(ordinalCount - 1L, ordinals.size());
        Objects.checkIndex(2L * Math.ceilDiv(shape.getSlotCount(), ZONE_SLOT_COUNT) - 1, zones.size());
    }

    /** Returns 0 if the field stores no separate sketch. */
    static int computeSketchShift(FieldShape shape, int ordinalCount, boolean isInteger) {
        return isInteger && !shape.isSparse() && !shape.isMultiValued()
                ? Integer.SIZE - Integer.numberOfLeadingZeros((ordinalCount - 1) / MISSING_SKETCH_VALUE)
                : 0;
    }

    /** Returns the number of slots whose rows are below {@code row}. */
    public int countSlotsBelow(int row) {
        int offset = shape.clampOffset(row);
        return slotOffsets == null ? offset : (int) slotOffsets.findLowerBound(0, shape.valueRowCount(), offset);
    }

    /** Returns the row's slot, or -1. */
    public int findSlot(int row) {
        int offset = row - shape.firstRow();
        if (slotOffsets == null) {
            return offset | ((offset | (shape.spanRowCount() - 1 - offset)) >> 31);
        }
        int slot = countSlotsBelow(row);
        return slot < shape.valueRowCount() && slotOffsets.getInt(slot) == offset ? slot : -1;
    }

    public int getRow(int slot) {
        return shape.firstRow() + (slotOffsets == null ? slot : slotOffsets.getInt(slot));
    }

    /** Returns the slot's first index in {@link #ordinals}, which is also the end of the previous slot's. */
    public long getValueStart(int slot) {
        return valueStarts == null ? slot : valueStarts.getStart(slot);
    }

    /** Returns the slot's lowest or highest ordinal, or {@link #missingOrdinal}. */
    public int getExtremeOrdinal(int slot, boolean isLowest) {
        long start = getValueStart(slot);
        long end = getValueStart(slot + 1);
        return start == end ? missingOrdinal : ordinals.getInt(isLowest ? start : end - 1);
    }

    /** Returns the end of the slot's zone, or {@code endSlot} if that is lower. */
    public static int findZoneEnd(int slot, int endSlot) {
        return Math.min(endSlot, (slot | (ZONE_SLOT_COUNT - 1)) + 1);
    }

    public int getZoneFirstOrdinal(int zone) {
        return zones.getInt(2L * zone);
    }

    public int getZoneEndOrdinal(int zone) {
        return zones.getInt(2L * zone + 1);
    }

    /** Returns true if {@code predicate} holds for a row of {@code range} that has a value. */
    public boolean hasMatchingRow(RowRange range, IntPredicate predicate) {
        for (int slot = countSlotsBelow(range.startRow()), end = countSlotsBelow(range.endRow()); slot < end; slot++) {
            if (getZoneEndOrdinal(slot / ZONE_SLOT_COUNT) == 0) {
                slot |= ZONE_SLOT_COUNT - 1;
            } else if (getExtremeOrdinal(slot, true) != missingOrdinal && predicate.test(getRow(slot))) {
                return true;
            }
        }
        return false;
    }

    /** Adds the slots in [startSlot, endSlot) whose rows are set in {@code bits}, which covers them from {@code startRow}. */
    public void listSlots(int startSlot, int endSlot, int startRow, FixedBitSet bits, RowBatch batch) {
        if (slotOffsets == null) {
            int firstBit = shape.firstRow() - startRow;
            batch.addBits(bits, firstBit + startSlot, firstBit + endSlot, -firstBit);
            return;
        }
        for (int slot = startSlot; slot < endSlot && batch.reserveSpace(); slot++) {
            batch.rows[batch.count] = slot;
            batch.count += bits.get(getRow(slot) - startRow) ? 1 : 0;
        }
    }
}
