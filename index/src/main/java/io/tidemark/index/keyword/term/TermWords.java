package io.tidemark.index.keyword.term;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * One reusable term as zero-padded little-endian words, which a merge copies, compares and hashes without a loop over
 * bytes. Not thread-safe.
 */
public final class TermWords {
    private long[] words = new long[2];
    private int byteCount;

    public static TermWords copyOf(ByteString bytes) {
        TermBatch batch = TermBatch.copyOf(List.of(bytes));
        TermWords term = new TermWords();
        term.resize(bytes.size());
        for (int i = 0; i < term.getWordCount(); i++) {
            term.setWord(i, batch.getWord(0, i));
        }
        return term;
    }

    /** Returns the first code point of the term that starts with {@code firstWord}. */
    public static int decodeInitial(long firstWord) {
        int byteCount = Integer.numberOfLeadingZeros(~((int) firstWord << 24));
        int codePoint = (int) firstWord & (0x7F >> byteCount);
        for (int i = 1; i < byteCount; i++) {
            codePoint = (codePoint << 6) | ((int) (firstWord >>> (Byte.SIZE * i)) & 0x3F);
        }
        return codePoint;
    }

    /** The caller then sets every word. */
    public void resize(int newByteCount) {
        byteCount = newByteCount;
        if (getWordCount() > words.length) {
            words = Buffers.ensureCapacity(words, getWordCount());
        }
    }

    /** Ignores the bytes of {@code word} that are beyond the term. */
    public void setWord(int index, long word) {
        words[index] = word & TermBatch.createWordMask(byteCount, index);
    }

    public long getWord(int index) {
        return words[index];
    }

    public int getByteCount() {
        return byteCount;
    }

    public int getWordCount() {
        return TermBatch.countWords(byteCount);
    }

    public void copyFrom(TermWords other) {
        resize(other.byteCount);
        words[0] = other.words[0];
        words[1] = other.words[1];
        for (int i = 2; i < getWordCount(); i++) {
            words[i] = other.words[i];
        }
    }

    /** Compares the unsigned bytes of terms that are not empty and have no zero byte. */
    public int compareBytes(TermWords other) {
        int lastWord = Math.min(getWordCount(), other.getWordCount()) - 1;
        int i = 0;
        while (i < lastWord && words[i] == other.words[i]) {
            i++;
        }
        int order = Long.compareUnsigned(Long.reverseBytes(words[i]), Long.reverseBytes(other.words[i]));
        return order != 0 ? order : byteCount - other.byteCount;
    }

    public boolean hasPrefix(TermWords prefix) {
        boolean isMatch = byteCount >= prefix.byteCount;
        for (int i = 0; isMatch && i < prefix.getWordCount(); i++) {
            isMatch = (words[i] & TermBatch.createWordMask(prefix.byteCount, i)) == prefix.words[i];
        }
        return isMatch;
    }

    /** Equals {@link TermBatch#computeHash}. */
    public int computeHash(long seed) {
        return TermBatch.hashWords(seed, words[0], words, 1, getWordCount() - 1);
    }
}
