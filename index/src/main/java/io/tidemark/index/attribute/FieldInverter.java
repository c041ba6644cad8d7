package io.tidemark.index.attribute;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.Arrays;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.ByteBlockPool;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/** Collects the values of one field and type on the heap, and writes their {@link FieldIndex}. Not thread-safe. */
final class FieldInverter {
    private static final int HEAP_BYTES_PER_VALUE = 24;
    private static final int HEAP_BYTES_PER_KEY = 32;
    private static final int MIN_RADIX_BITS = 4;
    private static final int MAX_RADIX_BITS = 11;

    final BytesRef prefix;

    /** Null for integers, which are often unique, so that sorting them all is faster than hashing them first. */
    private final @Nullable BytesRefHash keys;

    private int[] rows = {};

    /** For each of {@link #rows}, an integer or the id of a key. */
    private long[] values = {};

    private int valueCount;

    FieldInverter(BytesRef prefix, ByteBlockPool keyPool) {
        this.prefix = prefix;
        keys = AttributeTerms.isIntegerPrefix(prefix) ? null : new BytesRefHash(keyPool);
    }

    /** Returns the growth of the heap in bytes, roughly. */
    int appendValue(int row, BytesRef key) {
        if (valueCount == rows.length) {
            rows = Arrays.copyOf(rows, 2 * valueCount + 1);
            values = Arrays.copyOf(values, rows.length);
        }
        rows[valueCount] = row;
        if (keys == null) {
            values[valueCount++] = NumericUtils.sortableBytesToLong(key.bytes, key.offset);
            return HEAP_BYTES_PER_VALUE;
        }
        int result = keys.add(key);
        values[valueCount++] = result < 0 ? ~result : result;
        return HEAP_BYTES_PER_VALUE + (result < 0 ? 0 : HEAP_BYTES_PER_KEY + key.length);
    }

    /** Ends the use of this instance. */
    void writeField(IndexOutput output) throws IOException {
        int[] ordinals = new int[valueCount];
        long[] sortedValues = keys == null ? sortIntegers(ordinals) : sortKeys(keys, ordinals);
        FieldShape shape = sortRows(ordinals);
        int[] rowCounts = new int[sortedValues.length];
        for (int index = 0; index < valueCount; index++) {
            rowCounts[ordinals[index]]++;
        }
        try (Arena arena = Arena.ofConfined()) {
            FieldIndexWriter writer = new FieldIndexWriter(output, prefix, shape, sortedValues.length, arena);
            BytesRef key = new BytesRef(new byte[Long.BYTES]);
            for (int ordinal = 0; ordinal < sortedValues.length; ordinal++) {
                if (keys == null) {
                    NumericUtils.longToSortableBytes(sortedValues[ordinal], key.bytes, 0);
                } else {
                    keys.get((int) sortedValues[ordinal], key);
                }
                writer.appendKey(key, rowCounts[ordinal]);
            }
            FieldIndexWriter.ValueWriter valueWriter = writer.finishKeys();
            valueWriter.appendValues(rows, ordinals, valueCount);
            valueWriter.finishField();
        }
    }

    /** Fills {@code ordinals}, and returns the id of each ordinal's key. */
    private long[] sortKeys(BytesRefHash distinctKeys, int[] ordinals) {
        long[] ids = new long[distinctKeys.size()];
        int[] sortedIds = distinctKeys.sort();
        int[] ordinalsById = new int[ids.length];
        for (int ordinal = 0; ordinal < ids.length; ordinal++) {
            ids[ordinal] = sortedIds[ordinal];
            ordinalsById[sortedIds[ordinal]] = ordinal;
        }
        for (int index = 0; index < valueCount; index++) {
            ordinals[index] = ordinalsById[(int) values[index]];
        }
        return ids;
    }

    /** Fills {@code ordinals}, and returns the integer of each ordinal. */
    private long[] sortIntegers(int[] ordinals) {
        long minimum = values[0];
        long maximum = minimum;
        int[] indexes = new int[valueCount];
        for (int index = 0; index < valueCount; index++) {
            minimum = Math.min(minimum, values[index]);
            maximum = Math.max(maximum, values[index]);
            indexes[index] = index;
        }
        int radixBits = Math.clamp(
                (long) Integer.SIZE - Integer.numberOfLeadingZeros(valueCount), MIN_RADIX_BITS, MAX_RADIX_BITS);
        for (int shift = 0; shift < Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum); shift += radixBits) {
            indexes = sortByDigit(indexes, minimum, shift, (1 << radixBits) - 1);
        }
        long[] integers = new long[valueCount];
        integers[0] = minimum;
        int ordinal = 0;
        for (int index : indexes) {
            ordinal += values[index] == integers[ordinal] ? 0 : 1;
            integers[ordinal] = values[index];
            ordinals[index] = ordinal;
        }
        return Arrays.copyOf(integers, ordinal + 1);
    }

    /** One stable pass of a radix sort. */
    private int[] sortByDigit(int[] indexes, long minimum, int shift, int mask) {
        int[] starts = new int[mask + 2];
        for (int index = 0; index < valueCount; index++) {
            starts[1 + ((int) ((values[index] - minimum) >>> shift) & mask)]++;
        }
        for (int digit = 0; digit < mask; digit++) {
            starts[digit + 1] += starts[digit];
        }
        int[] sorted = new int[valueCount];
        for (int index : indexes) {
            sorted[starts[(int) ((values[index] - minimum) >>> shift) & mask]++] = index;
        }
        return sorted;
    }

    /** Sorts the {@code ordinals} of each row, and removes those that an array repeats. */
    private FieldShape sortRows(int[] ordinals) {
        int rowCount = 0;
        int distinctCount = 0;
        for (int start = 0, end = 0; start < valueCount; rowCount++) {
            int row = rows[start];
            do {
                end++;
            } while (end < valueCount && rows[end] == row);
            if (end > start + 1) {
                Arrays.sort(ordinals, start, end);
            }
            for (int previous = -1; start < end; start++) {
                if (ordinals[start] != previous) {
                    previous = ordinals[start];
                    rows[distinctCount] = row;
                    ordinals[distinctCount++] = previous;
                }
            }
        }
        valueCount = distinctCount;
        return new FieldShape(rows[0], rows[valueCount - 1] + 1 - rows[0], rowCount, valueCount);
    }
}
