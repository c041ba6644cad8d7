package io.tidemark.index.stored;

import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRefBuilder;
import java.io.IOException;
import org.apache.lucene.store.IndexOutput;
import java.util.stream.IntStream;
/** Compresses values with a dictionary of the frequent symbols in a sample of them. Not thread-safe. */
final class SymbolEncoder {
    /** At most one row in this many is sampled. */
    private static final int SAMPLE_INTERVAL = 4;

    /** Each pass of the sample covers all collections, so that a limit omits none of them. */
    private static final int SAMPLE_PASS_STRIDE = 64 * SAMPLE_INTERVAL;

    private static final long MAX_SAMPLE_BYTES = 64 << 20;

    private final SymbolBatch batch;
    private final SymbolTable dictionary;
    private final int[] codes;

    SymbolEncoder(int rowCount, ValueColumn.ValueReader values, SymbolSplitter splitter) {
        batch = new SymbolBatch(splitter);
        SymbolTable candidates = new SymbolTable(Math.min(rowCount, SymbolTable.MAX_SIZE));
        int[] selected = selectSymbols(candidates, countSymbols(rowCount, values, candidates));
        // A sparse table makes most lookups end at their first slot.
        dictionary = new SymbolTable(Math.min(2 * selected.length, SymbolTable.MAX_SIZE));
        codes = new int[selected.length];
        for (int candidate : selected) {
            int index = dictionary.addSymbol(candidates.getLowWord(candidate), candidates.getHighWord(candidate));
            codes[index] = SymbolCodes.encodeIndex(index);
        }
    }

    private int[] countSymbols(int rowCount, ValueColumn.ValueReader values, SymbolTable candidates) {
        int[] counts = new int[0];
        BytesRefBuilder value = new BytesRefBuilder();
        long sampledBytes = 0;
        for (int firstRow = 0; firstRow < SAMPLE_PASS_STRIDE; firstRow += SAMPLE_INTERVAL) {
            for (long row = firstRow; row < rowCount && sampledBytes < MAX_SAMPLE_BYTES; row += SAMPLE_PASS_STRIDE) {
                values.copyValue((int) row, value);
                sampledBytes += value.length();
                counts = addCounts(value, candidates, counts);
            }
        }
        return counts;
    }

    private int[] addCounts(BytesRefBuilder value, SymbolTable candidates, int[] previousCounts) {
        int[] counts = previousCounts;
        batch.startValue(value);
        for (int symbolCount; (symbolCount = batch.readSymbols()) > 0; ) {
            counts = ArrayUtil.grow(counts, candidates.size() + symbolCount);
            for (int symbol = 0; symbol < symbolCount; symbol++) {
                int index = candidates.addSymbol(batch.lowWords[symbol], batch.highWords[symbol]);
                if (index >= 0) {
                    counts[index]++;
                }
            }
        }
        return counts;
    }

    /** Returns the candidates that are expected to save more than the size of their entry, most frequent first. */
    private static int[] selectSymbols(SymbolTable candidates, int[] counts) {
        return IntStream.range(0, candidates.size())
                .filter(index -> (counts[index] - 1L) * SAMPLE_INTERVAL * SymbolTable.getLength(candidates.getHighWord(index)) > SymbolTable.ENTRY_BYTES)
                .mapToLong(index -> ((long) -counts[index] << Integer.SIZE) | index)
                .sorted()
                .limit(SymbolCodes.MAX_SYMBOL_COUNT)
                .mapToInt(sortKey -> (int) sortKey)
                .toArray();
    }

    /** Replaces the content of {@code destination} with the codes and literals of {@code value}. */
    void encodeValue(BytesRefBuilder value, BytesRefBuilder destination) {
        int length = 0;
        batch.startValue(value);
        for (int symbolCount; (symbolCount = batch.readSymbols()) > 0; ) {
            destination.grow(length + (symbolCount + 1) * SymbolTable.ENTRY_BYTES);
            length = encodeBatch(symbolCount, destination.bytes(), length);
        }
        destination.setLength(length);
    }

    private int encodeBatch(int symbolCount, byte[] bytes, int start) {
        int position = start;
        for (int symbol = 0; symbol < symbolCount; symbol++) {
            long low = batch.lowWords[symbol];
            long high = batch.highWords[symbol];
            int index = dictionary.findSymbol(low, high);
            if (index >= 0) {
                BitUtil.VH_LE_INT.set(bytes, position, codes[index]);
                position += SymbolCodes.getLength(codes[index]);
            } else {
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
