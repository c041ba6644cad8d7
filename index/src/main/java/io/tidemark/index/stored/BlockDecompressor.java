package io.tidemark.index.stored;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.compress.LZ4;
import org.jspecify.annotations.Nullable;

/** A preset dictionary, followed by the block that was last decompressed with it. Confined to one thread. */
final class BlockDecompressor {
    /** The compressed and the uncompressed size, as {@code int}s. */
    private static final int BLOCK_HEADER_BYTES = 8;

    private static final int MAX_LZ4_EXPANSION = 255;
    private static final int REUSED_BLOCK_BYTES = 8 << 10;
    private static final int MAX_CACHED_COUNT = 48;

    /** LZ4 needs the dictionary in its output array, so each thread keeps the ones that it used last. */
    private static final ThreadLocal<SequencedMap<Key, BlockDecompressor>> CACHES =
            ThreadLocal.withInitial(() -> new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true));

    private static final ThreadLocal<byte[]> INPUT_BUFFERS =
            ThreadLocal.withInitial(() -> new byte[REUSED_BLOCK_BYTES]);

    private final int dictionaryBytes;
    private final byte[] buffer;
    private long bufferedBlockStart = -1;
    private int bufferedEnd;

    private record Key(long columnId, long dictionaryStart) {}

    private BlockDecompressor(ValueColumn column, long dictionaryStart, @Nullable BlockDecompressor evicted) {
        byte[] header = new byte[Short.BYTES];
        column.copyData(dictionaryStart, header, header.length);
        dictionaryBytes = Short.toUnsignedInt((short) BitUtil.VH_LE_SHORT.get(header, 0));
        int capacity = dictionaryBytes + REUSED_BLOCK_BYTES;
        buffer = evicted != null && evicted.buffer.length >= capacity ? evicted.buffer : new byte[capacity];
        column.copyData(dictionaryStart + Short.BYTES, buffer, dictionaryBytes);
    }

    /** Returns the calling thread's instance, which is valid until its next call. */
    static BlockDecompressor forDictionary(ValueColumn column, long dictionaryStart) {
        SequencedMap<Key, BlockDecompressor> cache = CACHES.get();
        Key key = new Key(column.id, dictionaryStart);
        BlockDecompressor decompressor = cache.get(key);
        if (decompressor == null) {
            decompressor = new BlockDecompressor(
                    column,
                    dictionaryStart,
                    cache.size() < MAX_CACHED_COUNT
                            ? null
                            : cache.pollFirstEntry().getValue());
            cache.put(key, decompressor);
        }
        return decompressor;
    }

    /** @param isSequential true to decompress the whole block for the next calls, and not only through the value */
    void copyValue(
            ValueColumn column,
            int block,
            int offset,
            int sizeBytes,
            boolean isSequential,
            BytesRefBuilder destination) {
        long blockStart = column.blockStarts.getLong(block);
        int valueStart = dictionaryBytes + offset;
        byte[] output = buffer;
        if (blockStart != bufferedBlockStart || sizeBytes > bufferedEnd - valueStart) {
            long blockLimit = column.getBlockLimit(block);
            Objects.checkFromToIndex(blockStart, blockLimit, column.data.byteSize());
            int inputBytes = Math.toIntExact(blockLimit - blockStart);
            byte[] input = inputBytes <= REUSED_BLOCK_BYTES ? INPUT_BUFFERS.get() : new byte[inputBytes];
            column.copyData(blockStart, input, inputBytes);
            int compressedBytes = (int) BitUtil.VH_LE_INT.get(input, 0);
            int blockBytes = (int) BitUtil.VH_LE_INT.get(input, Integer.BYTES);
            Objects.checkFromIndexSize(BLOCK_HEADER_BYTES, compressedBytes, inputBytes);
            // A malformed block must not cause a large allocation.
            Objects.checkIndex(blockBytes, (long) MAX_LZ4_EXPANSION * compressedBytes);
            Objects.checkFromIndexSize(offset, sizeBytes, blockBytes);
            output = blockBytes <= REUSED_BLOCK_BYTES ? buffer : Arrays.copyOf(buffer, dictionaryBytes + blockBytes);
            bufferedBlockStart = -1;
            bufferedEnd = dictionaryBytes + (isSequential ? blockBytes : offset + sizeBytes);
            decompressBlock(new ByteArrayDataInput(input, BLOCK_HEADER_BYTES, compressedBytes), output);
            bufferedBlockStart = blockBytes <= REUSED_BLOCK_BYTES ? blockStart : -1;
        }
        destination.copyBytes(output, valueStart, sizeBytes);
    }

    private void decompressBlock(ByteArrayDataInput compressed, byte[] output) {
        try {
            LZ4.decompress(compressed, bufferedEnd - dictionaryBytes, output, dictionaryBytes);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
