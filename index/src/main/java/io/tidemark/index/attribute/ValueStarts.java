package io.tidemark.index.attribute;

import static io.tidemark.index.attribute.FieldColumn.ZONE_SLOT_COUNT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.Objects;

/**
 * The index of each slot's first value in a multi-valued column, and then the number of values. A slot stores only as many low
 * bytes as the values of one zone need, so one load gives its start and its end. The request size limit keeps that within 4 bytes.
 */
public record ValueStarts(int widthBytes, UnsignedColumn lowBytes, UnsignedColumn zoneStarts) {
    static ValueStarts readStarts(PartReader reader) {
        int widthBytes = reader.readInt();
        Objects.checkIndex(widthBytes - 1, Integer.BYTES);
        return new ValueStarts(widthBytes, reader.readColumn(widthBytes), reader.readColumn(Long.BYTES));
    }

    /** @param valueCounts the number of values of each slot, and then 0 */
    static void writeStarts(UnsignedColumn valueCounts, PartWriter writer, Arena arena) throws IOException {
        long size = valueCounts.size();
        UnsignedColumn zoneStarts =
                UnsignedColumn.allocateColumn(arena, Math.ceilDiv(size, ZONE_SLOT_COUNT), Long.BYTES);
        long maxZoneValueCount = 0;
        for (long slot = 0, start = 0; slot < size; slot++) {
            if (slot % ZONE_SLOT_COUNT == 0) {
                zoneStarts.setValue(slot / ZONE_SLOT_COUNT, start);
            }
            start += valueCounts.getLong(slot);
            maxZoneValueCount = Math.max(maxZoneValueCount, start - zoneStarts.getLong(slot / ZONE_SLOT_COUNT));
        }
        int widthBytes = UnsignedColumn.computeWidthBytes(maxZoneValueCount);
        UnsignedColumn lowBytes = UnsignedColumn.allocateColumn(arena, size, widthBytes);
        for (long slot = 0, start = 0; slot < size; slot++) {
            lowBytes.setValue(slot, start);
            start += valueCounts.getLong(slot);
        }
        writer.writeNumber(widthBytes);
        writer.writeColumn(lowBytes);
        writer.writeColumn(zoneStarts);
    }

    long getStart(int slot) {
        return decodeStart(slot, lowBytes.getLong(slot));
    }

    /** {@code word} is the slot's result of {@link UnsignedColumn#gatherWords} on {@link #lowBytes}. */
    public long decodeStart(int slot, long word) {
        long zoneStart = zoneStarts.getLong(slot / ZONE_SLOT_COUNT);
        return zoneStart + truncateValue(word - zoneStart);
    }

    public int decodeCount(long word) {
        return (int) truncateValue((word >>> (Byte.SIZE * widthBytes)) - word);
    }

    private long truncateValue(long value) {
        return value & ~(-1L << (Byte.SIZE * widthBytes));
    }
}
