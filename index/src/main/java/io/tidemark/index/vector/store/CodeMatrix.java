package io.tidemark.index.vector.store;

import static io.tidemark.index.vector.kernel.PlaneKernels.BLOCK_SLOT_COUNT;
import io.tidemark.index.io.Columns;
import java.lang.foreign.MemorySegment;
import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.vector.code.VectorSpace;

/**
 * The codes of a table, transposed: indexed [block][code bit][slot in block]. A plane of a block is one cache line. A table of at most 256
 * slots has one narrower block, and a line of padding keeps a vector load of its last plane in bounds.
 */
public record CodeMatrix(MemorySegment memory, int wordCount, int planeBytes) {
    static CodeMatrix wrapMemory(MemorySegment memory, VectorSpace space, int slotCount) {
        return new CodeMatrix(
                memory.asSlice(0, computeSizeBytes(space, slotCount)), space.getCodeWordCount(), computePlaneBytes(slotCount));
    }

    static long computeSizeBytes(VectorSpace space, int slotCount) {
        long blockCount = Math.ceilDiv(slotCount, BLOCK_SLOT_COUNT);
        return blockCount * space.getCodeWordCount() * Long.SIZE * computePlaneBytes(slotCount) + Prefetcher.LINE_BYTES;
    }

    private static int computePlaneBytes(int slotCount) {
        return 2 * Integer.highestOneBit(Math.clamp(slotCount, Long.SIZE, BLOCK_SLOT_COUNT) - 1) / Byte.SIZE;
    }

    public int getBlockBytes() {
        return wordCount * Long.SIZE * planeBytes;
    }

    /** Sets the code of a slot whose bits are clear. */
    void setCode(int slot, long[] code) {
        for (int word = 0; word < wordCount; word++) {
            long start = computeOffset(slot, word);
            for (long bits = code[word]; bits != 0; bits &= bits - 1) {
                long offset = start + (long) Long.numberOfTrailingZeros(bits) * planeBytes;
                memory.set(Columns.LONG, offset, memory.get(Columns.LONG, offset) | (1L << slot));
            }
        }
    }

    /** Reads one code word of the 64 slots from {@code firstSlot}, which is a multiple of 64. */
    void readWords(int firstSlot, int word, long[] words) {
        long start = computeOffset(firstSlot, word);
        for (int bit = 0; bit < Long.SIZE; bit++) {
            words[bit] = memory.get(Columns.LONG, start + (long) bit * planeBytes);
        }
        transposeBits(words);
    }

    /** The inverse of {@link #readWords}. It overwrites {@code words}. */
    void writeWords(int firstSlot, int word, long[] words) {
        transposeBits(words);
        long start = computeOffset(firstSlot, word);
        for (int bit = 0; bit < Long.SIZE; bit++) {
            memory.set(Columns.LONG, start + (long) bit * planeBytes, words[bit]);
        }
    }

    private long computeOffset(int slot, int word) {
        return (long) (slot / BLOCK_SLOT_COUNT) * getBlockBytes()
                + (long) word * Long.SIZE * planeBytes
                + (long) (slot % BLOCK_SLOT_COUNT / Long.SIZE) * Long.BYTES;
    }

    /** Transposes a 64 by 64 bit matrix by swapping ever smaller off-diagonal blocks. */
    private static void transposeBits(long[] words) {
        long mask = 0xFFFF_FFFFL;
        for (int width = Integer.SIZE; width > 0; width /= 2, mask ^= mask << width) {
            for (int pair = 0; pair < Integer.SIZE; pair++) {
                int low = pair + (pair & -width);
                long difference = ((words[low] >>> width) ^ words[low + width]) & mask;
                words[low] ^= difference << width;
                words[low + width] ^= difference;
            }
        }
    }
}
