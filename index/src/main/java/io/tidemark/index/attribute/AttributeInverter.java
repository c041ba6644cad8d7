package io.tidemark.index.attribute;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.ByteBlockPool;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Builds the index of as many rows as fit into a bounded part of the heap. Not thread-safe. */
public final class AttributeInverter {
    /** Holds 30,000 rows with 35 values each, or with 10 unique strings. */
    private static final long MAX_HEAP_BYTES = 24 << 20;

    private static final int HEAP_BYTES_PER_FIELD = 512;

    private final ByteBlockPool keyPool = new ByteBlockPool(new ByteBlockPool.DirectAllocator());
    private final Map<BytesRef, FieldInverter> fieldsByPrefix = new TreeMap<>();

    /** A direct-mapped cache of {@link #fieldsByPrefix}. */
    private final @Nullable FieldInverter[] recentFields = new FieldInverter[1 << Byte.SIZE];

    private int rowCount;
    private long heapBytes;

    /** Adds a row with the result of {@link AttributeTerms#encodeTerms}. */
    public void appendRow(byte[] terms) {
        BytesRef term = new BytesRef(terms);
        for (int start = 0, end; start < terms.length; start = end) {
            end = AttributeTerms.findTermEnd(terms, start);
            term.offset = start + 1;
            term.length = AttributeTerms.getPrefixLength(term);
            FieldInverter field = findField(term);
            term.offset += term.length;
            term.length = end - term.offset;
            heapBytes += field.appendValue(rowCount, term);
        }
        rowCount++;
    }

    private FieldInverter findField(BytesRef prefix) {
        int end = prefix.offset + prefix.length;
        // The length, the name's first and last byte and the type tell most prefixes apart.
        int hash = Ints.fromBytes(
                (byte) prefix.length, prefix.bytes[prefix.offset + 1], prefix.bytes[end - 2], prefix.bytes[end - 1]);
        int index = (hash * 0x9E3779B1) >>> (Integer.SIZE - Byte.SIZE);
        FieldInverter field = recentFields[index];
        if (field == null || !field.prefix.bytesEquals(prefix)) {
            field = fieldsByPrefix.get(prefix);
            if (field == null) {
                field = new FieldInverter(BytesRef.deepCopyOf(prefix), keyPool);
                fieldsByPrefix.put(field.prefix, field);
                heapBytes += HEAP_BYTES_PER_FIELD;
            }
            recentFields[index] = field;
        }
        return field;
    }

    /** Returns true if no further row should be added. The limits of a document bound the excess. */
    public boolean isFull() {
        return heapBytes >= MAX_HEAP_BYTES;
    }

    /** Ends the use of this instance. */
    public void writeIndex(IndexOutput output) throws IOException {
        try (FieldDirectoryWriter directory = new FieldDirectoryWriter(output, fieldsByPrefix.size())) {
            for (FieldInverter field : fieldsByPrefix.values()) {
                field.writeField(output);
                directory.finishField();
            }
            for (BytesRef prefix : fieldsByPrefix.keySet()) {
                directory.appendPrefix(prefix);
            }
            directory.finishDirectory();
        }
    }
}
