package io.tidemark.index.attribute;

import java.io.IOException;
import java.lang.foreign.Arena;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;

/** Writes a {@link FieldIndex}: first its keys in ascending order, and then its rows' ordinals. */
final class FieldIndexWriter {
    private final PartWriter writer;
    private final FieldShape shape;
    private final boolean isInteger;
    private final Arena arena;
    private final KeyDictionaryWriter dictionary;
    private final UnsignedColumn rowCounts;

    FieldIndexWriter(IndexOutput output, BytesRef prefix, FieldShape shape, long maxKeyCount, Arena arena)
            throws IOException {
        writer = new PartWriter(output);
        this.shape = shape;
        isInteger = AttributeTerms.isIntegerPrefix(prefix);
        this.arena = arena;
        shape.writeShape(writer);
        dictionary = new KeyDictionaryWriter(writer, isInteger, maxKeyCount, arena);
        rowCounts = UnsignedColumn.allocateColumn(arena, maxKeyCount, Long.BYTES);
    }

    /** Returns the ordinal of {@code key}, which {@code rowCount} rows have. */
    int appendKey(BytesRef key, long rowCount) throws IOException {
        int ordinal = dictionary.getKeyCount();
        dictionary.appendKey(key);
        rowCounts.setValue(ordinal, rowCount);
        return ordinal;
    }

    ValueWriter finishKeys() throws IOException {
        dictionary.finishDictionary();
        return new ValueWriter();
    }

    /** Takes distinct pairs, by ascending row and then ordinal. */
    final class ValueWriter {
        private final FieldColumnWriter column =
                new FieldColumnWriter(writer, shape, dictionary.getKeyCount(), isInteger, arena);
        private final FieldPostingsWriter postings =
                new FieldPostingsWriter(shape, dictionary.getKeyCount(), rowCounts, arena);

        /** Overwrites {@code rows}. */
        void appendValues(int[] rows, int[] ordinals, int count) throws IOException {
            for (int i = 0; i < count; i++) {
                rows[i] -= shape.firstRow();
            }
            column.appendValues(rows, ordinals, count);
            postings.appendValues(rows, ordinals, count);
        }

        void finishField() throws IOException {
            column.finishColumn();
            postings.writePostings(writer);
            writer.writeTrailer();
        }
    }
}
