package io.tidemark.index.keyword;

import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** A reusable term: its bytes as zero-padded little-endian words, which hash and compare without a loop over bytes. */
final class TermKey {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    long[] words = new long[2];
    int byteCount;
    /** Part of the segment format. */
    int hash;

    static TermKey copyOf(ByteString term) {
        TermKey key = new TermKey();
        key.setBytes(term.toByteArray(), 0, term.size());
        return key;
    }

    static int countWords(int byteCount) {
        return (byteCount + 7) >>> 3;
    }

    static int getFirstSlot(int hash, int slotCount) {
        return (int) ((Integer.toUnsignedLong(hash) * slotCount) >>> Integer.SIZE);
    }

    static int getNextSlot(int slot, int slotCount) {
        return slot + 1 == slotCount ? 0 : slot + 1;
    }

    void setBytes(byte[] buffer, int offset, int length) {
        int wordCount = resize(length);
        for (int i = 0; i < wordCount; i++) {
            words[i] = readWord(buffer, offset + i * Long.BYTES, Math.min(Long.BYTES, length - i * Long.BYTES));
        }
        updateHash();
    }

    /** Returns the number of words that the caller must set before it calls {@link #updateHash()}. */
    int resize(int newByteCount) {
        byteCount = newByteCount;
        int wordCount = countWords(newByteCount);
        if (wordCount > words.length) {
            words = new long[wordCount];
        }
        return wordCount;
    }

    boolean startsWith(TermKey prefix) {
        boolean isMatch = byteCount >= prefix.byteCount;
        for (int i = 0; isMatch && i < countWords(prefix.byteCount); i++) {
            int unusedBytes = Math.max(0, (i + 1) * Long.BYTES - prefix.byteCount);
            isMatch = (words[i] & (-1L >>> (Byte.SIZE * unusedBytes))) == prefix.words[i];
        }
        return isMatch;
    }

    void updateHash() {
        long state = 0;
        for (int i = 0, wordCount = countWords(byteCount); i < wordCount; i++) {
            state = (state ^ words[i]) * 0x9E3779B97F4A7C15L;
            state ^= state >>> 32;
        }
        hash = (int) ((state * 0xBF58476D1CE4E5B9L) >>> 32);
    }

    private static long readWord(byte[] buffer, int offset, int length) {
        if (offset + Long.BYTES <= buffer.length) {
            return (long) WORDS.get(buffer, offset) & (-1L >>> (Long.SIZE - length * Byte.SIZE));
        }
        long word = 0;
        for (int i = 0; i < length; i++) {
            word |= (buffer[offset + i] & 0xFFL) << (i * Byte.SIZE);
        }
        return word;
    }
}
