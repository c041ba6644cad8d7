package io.tidemark.index.migration;

import io.tidemark.index.io.Columns;
import io.tidemark.index.io.PackedColumn;
import java.lang.foreign.MemorySegment;
import java.util.function.IntToLongFunction;

/** The integers of a packed column, or of the plain array that release 0.1.0 wrote instead. */
record LegacyColumn(int size, IntToLongFunction reader) {
    static final LegacyColumn EMPTY = wrapArray(MemorySegment.NULL, Long.BYTES);

    static LegacyColumn openPacked(MemorySegment data) {
        PackedColumn column = PackedColumn.openColumn(data);
        return new LegacyColumn(column.size(), column::getLong);
    }

    static LegacyColumn wrapArray(MemorySegment data, int widthBytes) {
        return new LegacyColumn(
                Math.toIntExact(data.byteSize() / widthBytes),
                index -> widthBytes == Long.BYTES ? Columns.getLong(data, index) : Columns.getInt(data, index));
    }

    long getLong(int index) {
        return reader.applyAsLong(index);
    }

    int getInt(int index) {
        return Math.toIntExact(getLong(index));
    }
}
