package io.tidemark.index.attribute;

import static io.tidemark.index.attribute.FieldColumn.ZONE_SLOT_COUNT;

import java.io.IOException;
import java.lang.foreign.Arena;
import org.apache.lucene.util.BitUtil;

/** Writes a {@link FieldColumn}. The ordinals stream to the output, and the other parts wait in native memory. */
final class FieldColumnWriter {
    private static final int MAX_BUFFER_BYTES = 1 << 13;

    private final PartWriter writer;
    private final FieldShape shape;
    private final Arena arena;
    private final int missingOrdinal;
    private final int widthBytes;
    private final int sketchShift;
    private final int[] zones;
    private final UnsignedColumn slotOffsets;
    private final UnsignedColumn valueCounts;
    private final UnsignedColumn sketch;
    private final byte[] buffer;
    private int bufferLength;
    private int slotCount;
    private int lastOffset = -1;
    private long valueCount;

    FieldColumnWriter(PartWriter writer, FieldShape shape, int ordinalCount, boolean isInteger, Arena arena) {
        this.writer = writer;
        this.shape = shape;
        this.arena = arena;
        missingOrdinal = ordinalCount;
        widthBytes = UnsignedColumn.computeWidthBytes(ordinalCount);
        sketchShift = FieldColumn.computeSketchShift(shape, ordinalCount, isInteger);
        int size = shape.getSlotCount();
        zones = new int[2 * Math.ceilDiv(size, ZONE_SLOT_COUNT)];
        slotOffsets = UnsignedColumn.allocateColumn(arena, shape.isSparse() ? size : 0, shape.getOffsetWidthBytes());
        valueCounts = UnsignedColumn.allocateColumn(arena, shape.isMultiValued() ? size + 1 : 0, Long.BYTES);
        sketch = UnsignedColumn.allocateColumn(arena, sketchShift > 0 ? size : 0, 1);
        buffer = new byte[(int) Math.min(MAX_BUFFER_BYTES, Long.BYTES * (shape.valueCount() + 1))];
    }

    /** Takes distinct pairs, by ascending offset and then ordinal. */
    void appendValues(int[] offsets, int[] ordinals, int count) throws IOException {
        boolean isSparse = shape.isSparse();
        boolean isMultiValued = shape.isMultiValued();
        for (int i = 0; i < count; i++) {
            int slot = isSparse ? assignSparseSlot(offsets[i]) : offsets[i];
            if (isMultiValued) {
                valueCounts.getAndAdd(slot, 1);
            } else if (slot > slotCount) {
                appendEmptySlots(slot);
            }
            slotCount = slot + 1;
            int ordinal = ordinals[i];
            writeOrdinal(ordinal);
            if (sketchShift > 0) {
                sketch.setValue(slot, ordinal >>> sketchShift);
            }
            int index = 2 * (slot / ZONE_SLOT_COUNT);
            zones[index] = zones[index + 1] == 0 ? ordinal : Math.min(zones[index], ordinal);
            zones[index + 1] = Math.max(zones[index + 1], ordinal + 1);
        }
        valueCount += count;
    }

    private int assignSparseSlot(int offset) {
        if (offset == lastOffset) {
            return slotCount - 1;
        }
        lastOffset = offset;
        slotOffsets.setValue(slotCount, offset);
        return slotCount;
    }

    private void appendEmptySlots(int endSlot) throws IOException {
        for (int slot = slotCount; slot < endSlot; slot++) {
            writeOrdinal(missingOrdinal);
            if (sketchShift > 0) {
                sketch.setValue(slot, FieldColumn.MISSING_SKETCH_VALUE);
            }
        }
    }

    private void writeOrdinal(int ordinal) throws IOException {
        if (bufferLength + Integer.BYTES > buffer.length) {
            flushBuffer();
        }
        BitUtil.VH_LE_INT.set(buffer, bufferLength, ordinal);
        bufferLength += widthBytes;
    }

    private void flushBuffer() throws IOException {
        writer.output.writeBytes(buffer, bufferLength);
        bufferLength = 0;
    }

    void finishColumn() throws IOException {
        if (slotCount != shape.getSlotCount() || valueCount != shape.valueCount()) {
            throw new IllegalStateException(
                    "Received " + valueCount + " values in " + slotCount + " slots for a field with " + shape);
        }
        flushBuffer();
        writer.finishPart();
        for (int ordinal : zones) {
            writeOrdinal(ordinal);
        }
        flushBuffer();
        writer.finishPart();
        if (shape.isSparse()) {
            writer.writeColumn(slotOffsets);
        }
        if (shape.isMultiValued()) {
            ValueStarts.writeStarts(valueCounts, writer, arena);
        }
        if (sketchShift > 0) {
            writer.writeColumn(sketch);
        }
    }
}
