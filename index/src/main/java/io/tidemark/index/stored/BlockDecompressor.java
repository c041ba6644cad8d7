package io.tidemark.index.stored;

import io.tidemark.index.io.Columns;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.apache.lucene.store.ByteArrayDataInput;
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

    private BlockDecompressor(MemorySegment data, long dictionaryStart, @Nullable BlockDecompressor evicted) {
        dictionaryBytes = Short.toUnsignedInt(data.get(Columns.SHORT, dictionaryStart));
        int capacity = dictionaryBytes + REUSED_BLOCK_BYTES;
        buffer = evicted != null && evicted.buffer.length >= capacity ? evicted.buffer : new byte[capacity];
        MemorySegment.copy(data, ValueLayout.JAVA_BYTE, dictionaryStart + Short.BYTES, buffer, 0, dictionaryBytes);
    }

    /** Returns the calling thread's instance, which is valid until its next call. */
    static BlockDecompressor forDictionary(long columnId, MemorySegment data, long dictionaryStart) {
        SequencedMap<Key, BlockDecompressor> cache = CACHES.get();
        Key key = new Key(columnId, dictionaryStart);
        BlockDecompressor decompressor = cache.get(key);
        if (decompressor == null) {
            decompressor = new BlockDecompressor(
                    data,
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
            MemorySegment data,
            long blockStart,
            int offset,
            int sizeBytes,
            boolean isSequential,
            BytesRefBuilder destination) {
        int valueStart = dictionaryBytes + offset;
        byte[] output = buffer;
        if (blockStart != bufferedBlockStart || sizeBytes > bufferedEnd - valueStart) {
            MemorySegment compressed = data.asSlice(blockStart + BLOCK_HEADER_BYTES, data.get(Columns.INT, blockStart));
            int blockBytes = data.get(Columns.INT, blockStart + Integer.BYTES);
            // A malformed block must not cause a large allocation.
            Objects.checkIndex(blockBytes, MAX_LZ4_EXPANSION * compressed.byteSize());
            Objects.checkFromIndexSize(offset, sizeBytes, blockBytes);
            output = blockBytes <= REUSED_BLOCK_BYTES ? buffer : Arrays.copyOf(buffer, dictionaryBytes + blockBytes);
            bufferedBlockStart = -1;
            bufferedEnd = dictionaryBytes + (isSequential ? blockBytes : offset + sizeBytes);
            decompressBlock(compressed, output);
            bufferedBlockStart = blockBytes <= REUSED_BLOCK_BYTES ? blockStart : -1;
        }
        destination.copyBytes(output, valueStart, sizeBytes);
    }

    private void decompressBlock(MemorySegment compressed, byte[] output) {
        int length = (int) compressed.byteSize();
        byte[] input = length <= REUSED_BLOCK_BYTES ? INPUT_BUFFERS.get() : new byte[length];
        MemorySegment.copy(compressed, ValueLayout.JAVA_BYTE, 0, input, 0, length);
        try {
            LZ4.decompress(
                    new ByteArrayDataInput(input, 0, length), bufferedEnd - dictionaryBytes, output, dictionaryBytes);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
