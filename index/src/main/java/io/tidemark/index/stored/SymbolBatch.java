package io.tidemark.index.stored;

import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRefBuilder;
import java.util.stream.IntStream;
/** The next symbols of a value. Splitting them ahead lets the cache misses of their lookups overlap. Not thread-safe. */
final class SymbolBatch {
    static final int CAPACITY = 256;

    /** By symbol length, the masks of its two words. */
    private static final long[] MASKS = IntStream.range(0, 2 * SymbolTable.ENTRY_BYTES)
            .map(index -> Math.clamp(index / 2 - index % 2 * (long) Long.BYTES, 0, Long.BYTES))
            .mapToLong(length -> length == Long.BYTES ? -1L : (1L << (Byte.SIZE * length)) - 1)
            .toArray();

    final long[] lowWords = new long[CAPACITY];
    final long[] highWords = new long[CAPACITY];
    private final SymbolSplitter splitter;
    private byte[] bytes = new byte[0];
    private int position;
    private int end;

    SymbolBatch(SymbolSplitter splitter) {
        this.splitter = splitter;
    }

    void startValue(BytesRefBuilder value) {
        value.grow(value.length() + SymbolTable.ENTRY_BYTES);
        bytes = value.bytes();
        position = 0;
        end = value.length();
    }

    /** Returns the number of symbols that it has put into the arrays; zero at the end of the value. */
    int readSymbols() {
        int count = 0;
        int offset = position;
        for (; offset < end && count < CAPACITY; count++) {
            long low = (long) BitUtil.VH_LE_LONG.get(bytes, offset);
            long high = (long) BitUtil.VH_LE_LONG.get(bytes, offset + Long.BYTES);
            int length = Math.min(splitter.measureSymbol(low, high), end - offset);
            lowWords[count] = low & MASKS[2 * length];
            highWords[count] = (high & MASKS[2 * length + 1]) | ((long) length << SymbolTable.LENGTH_SHIFT);
            offset += length;
        }
        position = offset;
        return count;
    }
}
