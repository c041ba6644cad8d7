package io.tidemark.index.stored;

import java.io.IOException;
import java.util.stream.IntStream;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRefBuilder;

/** Compresses values with a dictionary of the frequent symbols in a sample of them. Not thread-safe. */
final class SymbolEncoder {
    /** At most one row in this many is sampled. */
    private static final int SAMPLE_INTERVAL = 4;

    /** Each pass of the sample covers all collections, so that a limit omits none of them. */
    private static final int SAMPLE_PASS_STRIDE = 64 * SAMPLE_INTERVAL;

    private static final long MAX_SAMPLE_BYTES = 64 << 20;

    private final SymbolTable dictionary;
    private final SymbolScanner scanner;
    private final int[] codes;

    SymbolEncoder(MergedValues values, SymbolSplitter splitter) {
        SymbolTable candidates = new SymbolTable(Math.min(values.rowCount(), SymbolTable.MAX_SIZE));
        int[] selected = selectSymbols(candidates, countSymbols(values, splitter, candidates));
        // A sparse table makes most lookups end at their first slot.
        dictionary = new SymbolTable(Math.min(2 * selected.length, SymbolTable.MAX_SIZE));
        codes = new int[selected.length];
        for (int candidate : selected) {
            int index = dictionary.appendSymbol(candidates.getLowWord(candidate), candidates.getHighWord(candidate));
            codes[index] = SymbolCodes.encodeIndex(index);
        }
        dictionary.freezeSymbols();
        scanner = new SymbolScanner(values, splitter, dictionary);
    }

    private static int[] countSymbols(MergedValues values, SymbolSplitter splitter, SymbolTable candidates) {
        SymbolScanner sample = new SymbolScanner(values, splitter, candidates);
        int[] counts = new int[0];
        long sampledBytes = 0;
        for (int firstRow = 0; firstRow < SAMPLE_PASS_STRIDE; firstRow += SAMPLE_INTERVAL) {
            for (long row = firstRow;
                    row < values.rowCount() && sampledBytes < MAX_SAMPLE_BYTES;
                    row += SAMPLE_PASS_STRIDE) {
                sampledBytes += sample.startRow((int) row);
                counts = addCounts(sample, candidates, counts);
            }
        }
        return counts;
    }

    private static int[] addCounts(SymbolScanner sample, SymbolTable candidates, int[] previousCounts) {
        int[] counts = previousCounts;
        while (sample.hasSymbols()) {
            int symbolCount = sample.readBatch();
            counts = ArrayUtil.grow(counts, candidates.size());
            for (int symbol = 0; symbol < symbolCount; symbol++) {
                if (sample.indexes[symbol] >= 0) {
                    counts[sample.indexes[symbol]]++;
                }
            }
        }
        return counts;
    }

    /** Returns the candidates that are expected to save more than the size of their entry, most frequent first. */
    private static int[] selectSymbols(SymbolTable candidates, int[] counts) {
        return IntStream.range(0, candidates.size())
                .filter(index ->
                        (counts[index] - 1L) * SAMPLE_INTERVAL * SymbolTable.getLength(candidates.getHighWord(index))
                                > SymbolTable.ENTRY_BYTES)
                .mapToLong(index -> ((long) -counts[index] << Integer.SIZE) | index)
                .sorted()
                .limit(SymbolCodes.MAX_SYMBOL_COUNT)
                .mapToInt(sortKey -> (int) sortKey)
                .toArray();
    }

    /** Replaces the content of {@code destination} with the row's codes and literals, and returns the value's size. */
    int encodeRow(int row, BytesRefBuilder destination) {
        int sizeBytes = scanner.startRow(row);
        int length = 0;
        while (scanner.hasSymbols()) {
            int symbolCount = scanner.readBatch();
            destination.grow(length + (symbolCount + 1) * SymbolTable.ENTRY_BYTES);
            length = encodeBatch(symbolCount, destination.bytes(), length);
        }
        destination.setLength(length);
        return sizeBytes;
    }

    private int encodeBatch(int symbolCount, byte[] bytes, int start) {
        int position = start;
        for (int symbol = 0; symbol < symbolCount; symbol++) {
            int index = scanner.indexes[symbol];
            if (index >= 0) {
                BitUtil.VH_LE_INT.set(bytes, position, codes[index]);
                position += SymbolCodes.getLength(codes[index]);
            } else {
                long low = scanner.lowWords[~index];
                long high = scanner.highWords[~index];
                bytes[position++] = (byte) SymbolTable.getLength(high);
                BitUtil.VH_LE_LONG.set(bytes, position, low);
                BitUtil.VH_LE_LONG.set(bytes, position + Long.BYTES, high);
                position += SymbolTable.getLength(high);
            }
        }
        return position;
    }

    void writeDictionary(IndexOutput output) throws IOException {
        for (int index = 0; index < dictionary.size(); index++) {
            output.writeLong(dictionary.getLowWord(index));
            output.writeLong(dictionary.getHighWord(index));
        }
    }
}
