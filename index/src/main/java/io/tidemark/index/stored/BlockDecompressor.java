package io.tidemark.index.stored;

import static io.tidemark.index.stored.Lz4Decoder.PADDING_BYTES;

import java.util.Objects;
import org.apache.lucene.util.BitUtil;

/** The buffers for decompressing the blocks of a {@link ValueColumn}. Not thread-safe. */
final class BlockDecompressor {
    /** The compressed and the uncompressed size, as {@code int}s. */
    private static final int BLOCK_HEADER_BYTES = 8;

    private static final int MAX_LZ4_EXPANSION = 255;
    private static final int REUSED_BLOCK_BYTES = 8 << 10;

    private final byte[] inputBuffer = new byte[REUSED_BLOCK_BYTES + PADDING_BYTES];
    private final byte[] outputBuffer = new byte[REUSED_BLOCK_BYTES + PADDING_BYTES];
    private int bufferedBlock = -1;

    /** As {@link #readPrefix}, for the whole block, which it keeps for the next call. All calls pass the same {@code column}. */
    byte[] readBlock(ValueColumn column, int block, int minBytes) {
        if (block == bufferedBlock) {
            Objects.checkFromToIndex(0, minBytes, readSize(inputBuffer, Integer.BYTES));
            return outputBuffer;
        }
        bufferedBlock = -1;
        byte[] input = readInput(column, block, minBytes);
        byte[] output = decompressInput(input, column.getDictionary(block), readSize(input, Integer.BYTES));
        if (input.length == inputBuffer.length && output.length == outputBuffer.length) {
            bufferedBlock = block;
        }
        return output;
    }

    /** Returns an array that starts with the block's first {@code prefixBytes}, and is valid until the next call. */
    byte[] readPrefix(ValueColumn column, int block, int prefixBytes) {
        bufferedBlock = -1;
        return decompressInput(readInput(column, block, prefixBytes), column.getDictionary(block), prefixBytes);
    }

    private byte[] readInput(ValueColumn column, int block, int minBytes) {
        long blockStart = column.blockStarts.getLong(block);
        long blockLimit = column.getBlockLimit(block);
        Objects.checkFromToIndex(blockStart, blockLimit, column.data.byteSize());
        int inputBytes = Math.toIntExact(blockLimit - blockStart);
        byte[] input = inputBytes <= REUSED_BLOCK_BYTES ? inputBuffer : new byte[inputBytes + PADDING_BYTES];
        column.copyData(blockStart, input, inputBytes);
        int compressedBytes = readSize(input, 0);
        int blockBytes = readSize(input, Integer.BYTES);
        Objects.checkFromIndexSize(BLOCK_HEADER_BYTES, compressedBytes, inputBytes);
        // A malformed block must not cause a large allocation.
        Objects.checkIndex(blockBytes, (long) MAX_LZ4_EXPANSION * compressedBytes);
        Objects.checkFromToIndex(0, minBytes, blockBytes);
        return input;
    }

    private byte[] decompressInput(byte[] input, byte[] dictionary, int minBytes) {
        int blockBytes = readSize(input, Integer.BYTES);
        byte[] output = blockBytes <= REUSED_BLOCK_BYTES ? outputBuffer : new byte[blockBytes + PADDING_BYTES];
        Lz4Decoder.decompressBlock(input, BLOCK_HEADER_BYTES, dictionary, output, minBytes);
        return output;
    }

    private static int readSize(byte[] input, int offset) {
        return (int) BitUtil.VH_LE_INT.get(input, offset);
    }
}
