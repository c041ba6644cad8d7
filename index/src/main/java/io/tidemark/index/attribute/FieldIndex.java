package io.tidemark.index.attribute;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.apache.lucene.util.BytesRefBuilder;

/** The index of the values of one field and type in a segment. Immutable. */
public record FieldIndex(KeyDictionary dictionary, FieldColumn column, FieldPostings postings) {
    public static FieldIndex openField(MemorySegment data, boolean isInteger) {
        PartReader reader = new PartReader(data);
        FieldShape shape = FieldShape.readShape(reader);
        KeyDictionary dictionary = isInteger
                ? new KeyDictionary.Integers(reader.readPackedColumn())
                : KeyDictionary.Strings.readDictionary(reader);
        return new FieldIndex(
                dictionary,
                new FieldColumn(shape, dictionary.size(), isInteger, reader),
                new FieldPostings(shape, reader));
    }

    /** Returns the term of {@code ordinal}, given the {@code prefix} by which this field was found. */
    public byte[] readTerm(byte[] prefix, int ordinal) {
        BytesRefBuilder key = new BytesRefBuilder();
        dictionary.copyKey(ordinal, key);
        byte[] term = Arrays.copyOf(prefix, prefix.length + key.length());
        System.arraycopy(key.bytes(), 0, term, prefix.length, key.length());
        return term;
    }
}
