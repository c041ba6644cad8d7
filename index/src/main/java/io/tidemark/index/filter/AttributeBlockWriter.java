package io.tidemark.index.filter;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.ByteBlockPool;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.BytesRefHash;
import org.apache.lucene.util.StringHelper;

/** Inverts the terms of one block's rows into the layout that {@link AttributeBlock} reads. */
final class AttributeBlockWriter {
    /** A field gets a column if at least one in this many rows has it. */
    private static final int COLUMN_DENSITY_DIVISOR = 16;

    /** Holds a full block of rows with 70 values each, or with 10 that are unique. */
    private static final long MAX_HEAP_BYTES = 24 << 20;

    private static final int HEAP_BYTES_PER_TERM = 40;

    private final BytesRefHash terms;
    private final AttributeTerms encoder = new AttributeTerms();
    private final AttributeTermCache cache;
    /** A term id above its row, by row. */
    private long[] occurrences = new long[64];

    private int occurrenceCount;
    /** By term id: its last row plus one, which removes an array's repeated elements. */
    private int[] lastRows = new int[64];

    private int rowCount;
    private long termHeapBytes;

    AttributeBlockWriter(int expectedRowCount) {
        int capacity = 4 * Integer.highestOneBit(expectedRowCount);
        terms = new BytesRefHash(
                new ByteBlockPool(new ByteBlockPool.DirectAllocator()),
                capacity,
                new BytesRefHash.DirectBytesStartArray(capacity / 2));
        cache = new AttributeTermCache(expectedRowCount);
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
                addOccurrence(termId);
            } else {
                addTerms(encoder.encodeTerms(bytes, start, end), isShort);
            }
        }
        rowCount++;
    }

    /** Returns true if the block must end, whatever its row count. The limits of a document bound the excess. */
    boolean isFull() {
        return termHeapBytes + (long) (Long.BYTES + Short.BYTES) * occurrenceCount >= MAX_HEAP_BYTES;
    }

    int getRowCount() {
        return rowCount;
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
            }
            addOccurrence(termId);
            if (isCacheable && 1 + term.length == encoded.length) {
                cache.putTermId(termId);
            }
        }
    }

    private void addOccurrence(int termId) {
        if (lastRows[termId] != rowCount + 1) {
            lastRows[termId] = rowCount + 1;
            if (occurrenceCount == occurrences.length) {
                occurrences = Arrays.copyOf(occurrences, 2 * occurrenceCount);
            }
            occurrences[occurrenceCount++] = ((long) termId << Integer.SIZE) | rowCount;
        }
    }

    void writeBlock(IndexOutput output) throws IOException {
        int termCount = terms.size();
        int[] sortedIds = Arrays.copyOf(terms.sort(), termCount);
        int[] postingStarts = new int[termCount + 1];
        short[] postings = invertOccurrences(sortedIds, postingStarts);
        short[] ordinals = new short[rowCount];
        List<Column> columns = findColumns(sortedIds, postingStarts, postings, ordinals);

        output.writeInt(termCount);
        output.writeInt(columns.size());
        for (int start : postingStarts) {
            output.writeInt(start);
        }
        BytesRef term = new BytesRef();
        int termOffset = 0;
        output.writeInt(termOffset);
        for (int termId : sortedIds) {
            termOffset = Math.addExact(termOffset, terms.get(termId, term).length);
            output.writeInt(termOffset);
        }
        for (int slot : buildSlots(sortedIds)) {
            output.writeInt(slot);
        }
        for (Column column : columns) {
            output.writeInt(column.firstTerm());
            output.writeInt(column.endTerm());
        }
        for (Column column : columns) {
            fillColumn(column, postingStarts, postings, ordinals);
            writeShorts(ordinals, output);
        }
        writeShorts(postings, output);
        for (int termId : sortedIds) {
            terms.get(termId, term);
            output.writeBytes(term.bytes, term.offset, term.length);
        }
    }

    private int[] buildSlots(int[] sortedIds) {
        int[] slots = new int[AttributeBlock.countSlots(sortedIds.length)];
        BytesRef term = new BytesRef();
        for (int ordinal = 0; ordinal < sortedIds.length; ordinal++) {
            int slot = AttributeBlock.getFirstSlot(terms.get(sortedIds[ordinal], term), slots.length);
            while (slots[slot] != 0) {
                slot = slot + 1 == slots.length ? 0 : slot + 1;
            }
            slots[slot] = ordinal + 1;
        }
        return slots;
    }

    /** Returns the rows by term ordinal, and fills {@code postingStarts} with each ordinal's first index. */
    private short[] invertOccurrences(int[] sortedIds, int[] postingStarts) {
        int[] positions = new int[sortedIds.length];
        for (int index = 0; index < occurrenceCount; index++) {
            positions[(int) (occurrences[index] >>> Integer.SIZE)]++;
        }
        for (int ordinal = 0; ordinal < sortedIds.length; ordinal++) {
            postingStarts[ordinal + 1] = postingStarts[ordinal] + positions[sortedIds[ordinal]];
            positions[sortedIds[ordinal]] = postingStarts[ordinal];
        }
        short[] postings = new short[occurrenceCount];
        for (int index = 0; index < occurrenceCount; index++) {
            postings[positions[(int) (occurrences[index] >>> Integer.SIZE)]++] = (short) occurrences[index];
        }
        return postings;
    }

    private List<Column> findColumns(int[] sortedIds, int[] postingStarts, short[] postings, short[] scratch) {
        List<Column> columns = new ArrayList<>();
        for (int firstTerm = 0; firstTerm < sortedIds.length; ) {
            int endTerm = findFieldEnd(sortedIds, firstTerm);
            int postingCount = postingStarts[endTerm] - postingStarts[firstTerm];
            if (postingCount <= rowCount && postingCount * COLUMN_DENSITY_DIVISOR >= rowCount) {
                Column column = new Column(firstTerm, endTerm);
                if (fillColumn(column, postingStarts, postings, scratch)) {
                    columns.add(column);
                }
            }
            firstTerm = endTerm;
        }
        return columns;
    }

    /** Returns the first ordinal after {@code firstTerm} that has another field or type. */
    private int findFieldEnd(int[] sortedIds, int firstTerm) {
        BytesRef prefix = terms.get(sortedIds[firstTerm], new BytesRef());
        prefix.length = AttributeTerms.getPrefixLength(prefix);
        BytesRef term = new BytesRef();
        int ordinal = firstTerm + 1;
        while (ordinal < sortedIds.length && StringHelper.startsWith(terms.get(sortedIds[ordinal], term), prefix)) {
            ordinal++;
        }
        return ordinal;
    }

    /** Returns false if a row has several values. */
    private static boolean fillColumn(Column column, int[] postingStarts, short[] postings, short[] ordinals) {
        Arrays.fill(ordinals, (short) -1);
        for (int term = column.firstTerm(); term < column.endTerm(); term++) {
            for (int index = postingStarts[term]; index < postingStarts[term + 1]; index++) {
                if (ordinals[postings[index]] >= 0) {
                    return false;
                }
                ordinals[postings[index]] = (short) (term - column.firstTerm());
            }
        }
        return true;
    }

    private static void writeShorts(short[] values, IndexOutput output) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(Short.BYTES * values.length).order(ByteOrder.LITTLE_ENDIAN);
        bytes.asShortBuffer().put(values);
        output.writeBytes(bytes.array(), bytes.capacity());
    }

    private record Column(int firstTerm, int endTerm) {}
}
