package io.tidemark.index.filter;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.Arrays;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.ByteBlockPool;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.BytesRefHash;
import org.apache.lucene.util.StringHelper;

/** Builds the index of as many serialized rows as fit into a bounded part of the heap. Not thread-safe. */
final class AttributeInverter {
    /** Holds 30,000 rows with 50 values each, or with 10 that are unique. */
    private static final long MAX_HEAP_BYTES = 24 << 20;

    private static final int HEAP_BYTES_PER_TERM = 48;
    private static final int HEAP_BYTES_PER_VALUE = 2 * Long.BYTES;
    private static final int MAX_INITIAL_CAPACITY = 1 << 17;

    private final BytesRefHash terms;
    private final AttributeTerms encoder = new AttributeTerms();
    private final AttributeTermCache cache;

    /** A row above a term id, by row. */
    private long[] values = new long[64];

    private int valueCount;

    /** By term id: its last row plus one, which removes an array's repeated elements. */
    private int[] lastRows = new int[64];

    private int[] rowCounts = new int[64];
    private int rowCount;
    private long termHeapBytes;

    AttributeInverter(int expectedRowCount) {
        int capacity = (int) Math.min(MAX_INITIAL_CAPACITY, 4L * Integer.highestOneBit(expectedRowCount | 1));
        terms = new BytesRefHash(
                new ByteBlockPool(new ByteBlockPool.DirectAllocator()),
                capacity,
                new BytesRefHash.DirectBytesStartArray(capacity / 2));
        cache = new AttributeTermCache(capacity / 4);
    }

    /** Adds a row with a serialized {@code Attributes} message, whose buffer it may grow. */
    void appendRow(BytesRefBuilder attributes) {
        int length = attributes.length();
        attributes.grow(length + AttributeTermCache.MAX_ATTRIBUTE_BYTES);
        byte[] bytes = attributes.bytes();
        for (int start = 0, end; start < length; start = end) {
            end = AttributeTerms.findAttributeEnd(bytes, start, length);
            boolean isShort = end - start <= AttributeTermCache.MAX_ATTRIBUTE_BYTES;
            int termId = isShort ? cache.findTermId(bytes, start, end - start) : -1;
            if (termId >= 0) {
                addValue(termId);
            } else {
                addTerms(encoder.encodeTerms(bytes, start, end), isShort);
            }
        }
        rowCount++;
    }

    /** Returns true if no further row should be added. The limits of a document bound the excess. */
    boolean isFull() {
        return termHeapBytes + (long) HEAP_BYTES_PER_VALUE * valueCount >= MAX_HEAP_BYTES;
    }

    private void addTerms(BytesRef encoded, boolean isCacheable) {
        BytesRef term = new BytesRef(encoded.bytes);
        for (int start = 0; start < encoded.length; start = term.offset + term.length) {
            term.offset = start + 1;
            term.length = Byte.toUnsignedInt(encoded.bytes[start]);
            int result = terms.add(term);
            int termId = result < 0 ? -result - 1 : result;
            termHeapBytes += result < 0 ? 0 : HEAP_BYTES_PER_TERM + term.length;
            if (termId == lastRows.length) {
                lastRows = Arrays.copyOf(lastRows, 2 * termId);
                rowCounts = Arrays.copyOf(rowCounts, 2 * termId);
            }
            addValue(termId);
            if (isCacheable && 1 + term.length == encoded.length) {
                cache.putTermId(termId);
            }
        }
    }

    private void addValue(int termId) {
        if (lastRows[termId] != rowCount + 1) {
            lastRows[termId] = rowCount + 1;
            rowCounts[termId]++;
            if (valueCount == values.length) {
                values = Arrays.copyOf(values, 2 * valueCount);
            }
            values[valueCount++] = ((long) rowCount << Integer.SIZE) | termId;
        }
    }

    /** Ends the use of this instance. */
    void writeIndex(IndexOutput output) throws IOException {
        int termCount = terms.size();
        int[] sortedIds = terms.sort();
        // The ranks of terms in sortedIds, and the indexes of values, at which each field starts.
        int[] firstRanks = new int[termCount + 1];
        int[] firstValues = new int[termCount + 1];
        // By term id, its field above its ordinal there.
        long[] locations = new long[termCount];
        int fieldCount = 0;
        BytesRef prefix = new BytesRef();
        BytesRef term = new BytesRef();
        for (int rank = 0, valueEnd = 0; rank < termCount; rank++) {
            int termId = sortedIds[rank];
            if (rank == 0 || !StringHelper.startsWith(terms.get(termId, term), prefix)) {
                prefix = getPrefix(termId);
                fieldCount++;
            }
            locations[termId] = ((fieldCount - 1L) << Integer.SIZE) | (rank - firstRanks[fieldCount - 1]);
            valueEnd += rowCounts[termId];
            firstRanks[fieldCount] = rank + 1;
            firstValues[fieldCount] = valueEnd;
        }
        groupValues(locations, Arrays.copyOf(firstValues, fieldCount));
        try (FieldDirectoryWriter directory = new FieldDirectoryWriter(output, fieldCount)) {
            for (int field = 0; field < fieldCount; field++) {
                int[] termIds = Arrays.copyOfRange(sortedIds, firstRanks[field], firstRanks[field + 1]);
                writeField(termIds, firstValues[field], firstValues[field + 1], output);
                directory.finishField();
            }
            for (int field = 0; field < fieldCount; field++) {
                directory.appendPrefix(getPrefix(sortedIds[firstRanks[field]]));
            }
            directory.finishDirectory();
        }
    }

    private BytesRef getPrefix(int termId) {
        BytesRef prefix = terms.get(termId, new BytesRef());
        prefix.length = AttributeTerms.getPrefixLength(prefix);
        return prefix;
    }

    /** Orders {@link #values} by field and row, and replaces their term ids with ordinals. */
    private void groupValues(long[] locations, int[] nextIndexes) {
        long[] grouped = new long[valueCount];
        for (int index = 0; index < valueCount; index++) {
            int termId = (int) values[index];
            long location = locations[termId];
            grouped[nextIndexes[(int) (location >>> Integer.SIZE)]++] = values[index] - termId + (int) location;
        }
        values = grouped;
    }

    private void writeField(int[] termIds, int start, int end, IndexOutput output) throws IOException {
        FieldShape shape =
                new FieldShape(getRow(start), getRow(end - 1) + 1 - getRow(start), sortRows(start, end), end - start);
        BytesRef prefix = getPrefix(termIds[0]);
        try (Arena arena = Arena.ofConfined()) {
            FieldIndexWriter writer = new FieldIndexWriter(output, prefix, shape, termIds.length, arena);
            BytesRef key = new BytesRef();
            for (int termId : termIds) {
                terms.get(termId, key);
                key.offset += prefix.length;
                key.length -= prefix.length;
                writer.appendKey(key, rowCounts[termId]);
            }
            FieldIndexWriter.ValueWriter valueWriter = writer.finishKeys();
            for (int index = start; index < end; index++) {
                valueWriter.appendValue(getRow(index), (int) values[index]);
            }
            valueWriter.finishField();
        }
    }

    /** Sorts the ordinals of each row in {@code values[start, end)}, and returns the number of rows. */
    private int sortRows(int start, int end) {
        int count = 0;
        for (int rowStart = start, index = start + 1; index <= end; index++) {
            if (index == end || getRow(index) != getRow(rowStart)) {
                if (index > rowStart + 1) {
                    Arrays.sort(values, rowStart, index);
                }
                rowStart = index;
                count++;
            }
        }
        return count;
    }

    private int getRow(int index) {
        return (int) (values[index] >>> Integer.SIZE);
    }
}
