package io.tidemark.index.keyword.postings;

import io.tidemark.index.io.MemoryReader;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.util.BitUtil;

/**
 * The stored postings of a rare term, for which a directory of ranges would be too large. Each is a bit-packed <i>entry</i> of
 * {@code rowBits + frequencyBits} bits: the block row, then the frequency minus 1. No frequency is saturated.
 */
public record ShortList(
        MemoryReader memoryReader, MemorySegment data, long offset, int size, int rowBits, int frequencyBits) {
    /** Returns the {@code frequencyBits} of a list with {@code maxFrequency}. */
    public static int computeFrequencyBits(int maxFrequency) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(maxFrequency - 1);
    }

    /**
     * Writes the first {@code size} of the ascending {@code postings}, which are {@code row << 32 | frequency}, and returns
     * the end offset. {@code output} has room for {@code size + 1} longs from {@code start}.
     */
    public static int writeList(long[] postings, int size, int rowBits, int frequencyBits, byte[] output, int start) {
        int length = start;
        long pending = 0;
        int pendingBits = 0;
        for (int i = 0; i < size; i++) {
            pending |= ((postings[i] >>> Integer.SIZE) | (((int) postings[i] - 1L) << rowBits)) << pendingBits;
            pendingBits += rowBits + frequencyBits;
            BitUtil.VH_LE_LONG.set(output, length, pending);
            length += pendingBits >>> 3;
            pending >>>= pendingBits & -Byte.SIZE;
            pendingBits &= Byte.SIZE - 1;
        }
        return length + Integer.signum(pendingBits);
    }

    public long getEndOffset() {
        return offset + (((long) size * (rowBits + frequencyBits) + Byte.SIZE - 1) >>> 3);
    }

    public void readPostings(PostingBuffer buffer) {
        buffer.resize(size);
        for (int i = 0; i < size; i++) {
            long entry = readEntry(i);
            buffer.rows[i] = getRow(entry);
            buffer.frequencies[i] = getFrequency(entry);
        }
    }

    /** Returns the entry in the low bits. */
    long readEntry(int index) {
        long bit = (long) index * (rowBits + frequencyBits);
        return memoryReader.readLong(data, offset + (bit >>> 3)) >>> (bit & 7);
    }

    int getRow(long entry) {
        return (int) entry & ~(-1 << rowBits);
    }

    int getFrequency(long entry) {
        return 1 + ((int) (entry >>> rowBits) & ~(-1 << frequencyBits));
    }
}
