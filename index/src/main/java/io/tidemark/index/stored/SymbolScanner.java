package io.tidemark.index.stored;

import java.util.stream.IntStream;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the symbols of a row, in batches whose cache misses overlap. A compressed value is neither decoded nor split:
 * each code of its input is looked up once, and then translated by an array. Not thread-safe.
 */
final class SymbolScanner {
    private static final int BATCH_SIZE = 256;
    private static final int NO_CODE = -1;

    /** By symbol length, the masks of its two words. */
    private static final long[] MASKS = IntStream.range(0, 2 * SymbolTable.ENTRY_BYTES)
            .map(index -> Math.clamp(index / 2 - index % 2 * (long) Long.BYTES, 0, Long.BYTES))
            .mapToLong(length -> length == Long.BYTES ? -1L : (1L << (Byte.SIZE * length)) - 1)
            .toArray();

    /** For each symbol of the batch, its index in the table, or the complement of its index in the two arrays below. */
    final int[] indexes = new int[BATCH_SIZE];

    // The symbols of the batch that need a lookup.
    final long[] lowWords = new long[BATCH_SIZE];
    final long[] highWords = new long[BATCH_SIZE];
    private final int[] batchPositions = new int[BATCH_SIZE];
    private final int[] inputIndexes = new int[BATCH_SIZE];
    private final int[] tableIndexes = new int[BATCH_SIZE];

    private final MergedValues values;
    private final SymbolSplitter splitter;
    private final SymbolTable table;

    /** By input and index in its dictionary, the index in the table plus one, or zero. */
    private final int[][] translations;

    private final BytesRefBuilder content = new BytesRefBuilder();

    /** Null if {@link #content} is not compressed. */
    private @Nullable ValueColumn column;

    private int input;
    private int position;

    /** @param table gets the symbols that it lacks, unless it is full */
    SymbolScanner(MergedValues values, SymbolSplitter splitter, SymbolTable table) {
        this.values = values;
        this.splitter = splitter;
        this.table = table;
        translations = values.inputs().stream()
                .map(reader -> new int[reader instanceof ValueColumn stored ? stored.getSymbolCount() : 0])
                .toArray(int[][]::new);
    }

    /** Returns the uncompressed size of the row's value. */
    int startRow(int row) {
        input = values.getInput(row);
        int sizeBytes;
        if (values.inputs().get(input) instanceof ValueColumn stored) {
            sizeBytes = stored.copyContent(values.getInputRow(row), content);
            column = sizeBytes == content.length() ? null : stored;
        } else {
            values.copyValue(row, content);
            sizeBytes = content.length();
            column = null;
        }
        content.grow(content.length() + SymbolTable.ENTRY_BYTES + 1);
        position = 0;
        return sizeBytes;
    }

    boolean hasSymbols() {
        return position < content.length();
    }

    /** Returns the number of symbols in the next batch. */
    int readBatch() {
        return column == null ? splitBatch() : translateBatch(column);
    }

    private int splitBatch() {
        byte[] bytes = content.bytes();
        int end = content.length();
        int count = 0;
        int offset = position;
        for (; offset < end && count < BATCH_SIZE; count++) {
            long low = (long) BitUtil.VH_LE_LONG.get(bytes, offset);
            long high = (long) BitUtil.VH_LE_LONG.get(bytes, offset + Long.BYTES);
            int length = Math.min(splitter.measureSymbol(low, high), end - offset);
            setWords(count, low, high, length);
            offset += length;
        }
        position = offset;
        table.addSymbols(lowWords, highWords, count, indexes);
        return count;
    }

    private int translateBatch(ValueColumn stored) {
        byte[] bytes = content.bytes();
        int[] translation = translations[input];
        int end = content.length();
        int count = 0;
        int lookupCount = 0;
        int offset = position;
        for (; offset < end && count < BATCH_SIZE; count++) {
            int code = (int) BitUtil.VH_LE_INT.get(bytes, offset);
            int literalLength = code & 0xFF;
            if (literalLength < SymbolCodes.FIRST_CODE) {
                setWords(
                        lookupCount,
                        (long) BitUtil.VH_LE_LONG.get(bytes, offset + 1),
                        (long) BitUtil.VH_LE_LONG.get(bytes, offset + 1 + Long.BYTES),
                        literalLength);
                inputIndexes[lookupCount] = NO_CODE;
                batchPositions[lookupCount++] = count;
                offset += 1 + literalLength;
            } else {
                int inputIndex = SymbolCodes.decodeIndex(code);
                indexes[count] = translation[inputIndex] - 1;
                if (indexes[count] < 0) {
                    lowWords[lookupCount] = stored.getLowWord(inputIndex);
                    highWords[lookupCount] = stored.getHighWord(inputIndex);
                    inputIndexes[lookupCount] = inputIndex;
                    batchPositions[lookupCount++] = count;
                }
                offset += SymbolCodes.getLength(code);
            }
        }
        position = offset;
        completeLookups(lookupCount, translation);
        return count;
    }

    private void completeLookups(int lookupCount, int[] translation) {
        table.addSymbols(lowWords, highWords, lookupCount, tableIndexes);
        for (int lookup = 0; lookup < lookupCount; lookup++) {
            int index = tableIndexes[lookup];
            indexes[batchPositions[lookup]] = index;
            if (inputIndexes[lookup] != NO_CODE) {
                translation[inputIndexes[lookup]] = Math.max(0, index + 1);
            }
        }
    }

    private void setWords(int lookup, long low, long high, int length) {
        lowWords[lookup] = low & MASKS[2 * length];
        highWords[lookup] = (high & MASKS[2 * length + 1]) | ((long) length << SymbolTable.LENGTH_SHIFT);
    }
}
