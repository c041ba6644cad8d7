package io.tidemark.text;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;

/** The hash embedding: the clamped sum of one pseudo-random sign vector for each distinct token. */
public final class Embedding {
    public static final int DIMENSION_COUNT = 64;

    private static final long FNV_OFFSET_BASIS = 0xCBF29CE484222325L;
    private static final long FNV_PRIME = 0x100000001B3L;
    private static final long LOW_BIT_OF_EACH_BYTE = 0x0101010101010101L;
    private static final int MAX_BYTE_COUNTER = 255;

    /** By count, the factor that cancels that many zero bytes at the end of the input of FNV-1a. */
    private static final long[] PADDING_INVERSES = IntStream.range(0, Long.BYTES)
            .mapToLong(count -> BigInteger.valueOf(FNV_PRIME)
                    .modPow(BigInteger.valueOf(-count), BigInteger.ONE.shiftLeft(Long.SIZE))
                    .longValue())
            .toArray();

    private static final int MAX_REUSED_TEXT_BYTES = 4096;
    private static final ThreadLocal<DistinctTokenHashes> TOKEN_SETS =
            ThreadLocal.withInitial(() -> new DistinctTokenHashes(MAX_REUSED_TEXT_BYTES));

    private Embedding() {}

    /** Returns {@link #DIMENSION_COUNT} components in [-127, 127]; all are 0 if {@code utf8} has no token. */
    public static byte[] embedText(ByteString utf8) {
        // A virtual thread ends with its request, so it would not reuse a set.
        DistinctTokenHashes tokens =
                utf8.size() <= MAX_REUSED_TEXT_BYTES && !Thread.currentThread().isVirtual()
                        ? TOKEN_SETS.get()
                        : new DistinctTokenHashes(utf8.size());
        tokens.clearTokens(utf8.size());
        Analyzer.tokenizeStandard(utf8, tokens);
        int[] setBitCounts = new int[DIMENSION_COUNT];
        for (int start = 0; start < tokens.count; start += MAX_BYTE_COUNTER) {
            countSetBits(tokens.hashes, start, Math.min(tokens.count, start + MAX_BYTE_COUNTER), setBitCounts);
        }
        byte[] vector = new byte[DIMENSION_COUNT];
        for (int i = 0; i < DIMENSION_COUNT; i++) {
            vector[i] = (byte) Math.clamp(2L * setBitCounts[i] - tokens.count, -Byte.MAX_VALUE, Byte.MAX_VALUE);
        }
        return vector;
    }

    /** Counts eight bit positions with each addition, in the bytes of one long. */
    private static void countSetBits(long[] hashes, int start, int end, int[] setBitCounts) {
        for (int bit = 0; bit < Byte.SIZE; bit++) {
            long byteCounters = 0;
            for (int i = start; i < end; i++) {
                byteCounters += (hashes[i] >>> bit) & LOW_BIT_OF_EACH_BYTE;
            }
            for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
                setBitCounts[shift + bit] += (int) (byteCounters >>> shift) & 0xFF;
            }
        }
    }

    /** FNV-1a 64 followed by the SplitMix64 finalizer. */
    static long hashToken(byte[] buffer, int offset, int length) {
        long hash = FNV_OFFSET_BASIS;
        int end = offset + length;
        int i = offset;
        // Whole words avoid a mispredicted loop exit for most tokens.
        for (; i < end && i + Long.BYTES <= buffer.length; i += Long.BYTES) {
            int paddingCount = (i + Long.BYTES - end) & ~((i + Long.BYTES - end) >> 31);
            long bytes = (long) BitUtil.VH_LE_LONG.get(buffer, i) & (-1L >>> (Byte.SIZE * paddingCount));
            for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
                hash = (hash ^ ((bytes >>> shift) & 0xFF)) * FNV_PRIME;
            }
            hash *= PADDING_INVERSES[paddingCount];
        }
        for (; i < end; i++) {
            hash = (hash ^ (buffer[i] & 0xFF)) * FNV_PRIME;
        }
        hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
        return hash ^ (hash >>> 31);
    }

    /** An open-addressing set of tokens. Two tokens with equal hashes and different bytes are both kept. */
    private static final class DistinctTokenHashes implements TokenConsumer {
        private static final int SLOTS_PER_TOKEN = 4;

        private static final int MAX_INITIAL_CAPACITY = 1024;

        private long[] hashes;
        /** Each token's offset in the high half and its length in the low half. */
        private long[] slices;
        /** A token's index plus 1, or 0 for an empty slot. */
        private int[] slots;

        /** A short text uses only the first slots, so that few must be cleared. */
        private int slotCount;

        private int count;

        DistinctTokenHashes(int maxTextLength) {
            hashes = new long[computeCapacity(maxTextLength)];
            slices = new long[hashes.length];
            slots = new int[hashes.length * SLOTS_PER_TOKEN];
        }

        private static int computeCapacity(int textLength) {
            return Integer.highestOneBit(Math.clamp(textLength, 8, MAX_INITIAL_CAPACITY));
        }

        void clearTokens(int textLength) {
            count = 0;
            slotCount = SLOTS_PER_TOKEN * computeCapacity(textLength);
            Arrays.fill(slots, 0, slotCount, 0);
        }

        @Override
        public void acceptToken(byte[] buffer, int offset, int length) {
            if (count * SLOTS_PER_TOKEN == slotCount) {
                doubleCapacity();
            }
            long hash = hashToken(buffer, offset, length);
            int mask = slotCount - 1;
            int slot = TokenTable.computeFirstSlot(hash, slotCount);
            for (; slots[slot] != 0; slot = (slot + 1) & mask) {
                int index = slots[slot] - 1;
                if (hashes[index] == hash && hasSameBytes(slices[index], buffer, offset, length)) {
                    return;
                }
            }
            hashes[count] = hash;
            slices[count] = ((long) offset << Integer.SIZE) | length;
            slots[slot] = ++count;
        }

        private static boolean hasSameBytes(long slice, byte[] buffer, int offset, int length) {
            int sliceOffset = (int) (slice >>> Integer.SIZE);
            return Arrays.equals(buffer, sliceOffset, sliceOffset + (int) slice, buffer, offset, offset + length);
        }

        private void doubleCapacity() {
            hashes = ArrayUtil.grow(hashes, 2 * count);
            slices = ArrayUtil.grow(slices, 2 * count);
            slotCount *= 2;
            slots = new int[Math.max(slots.length, slotCount)];
            int mask = slotCount - 1;
            for (int index = 0; index < count; index++) {
                int slot = TokenTable.computeFirstSlot(hashes[index], slotCount);
                while (slots[slot] != 0) {
                    slot = (slot + 1) & mask;
                }
                slots[slot] = index + 1;
            }
        }
    }
}
