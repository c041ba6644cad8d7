package io.tidemark.index.filter;

import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * An immutable bitmap. A sparse one stores only its nonzero words, so its size and the time to build it follow its members:
 * 15,000 of 15M positions take 160 KB instead of 1.9 MB.
 */
public final class PositionSet {
    /** With at most one member in this many positions, at least half of the words are expected to be zero. */
    private static final int MIN_POSITIONS_PER_SPARSE_MEMBER = 92;

    private final int positionCount;
    private final int memberCount;

    /** In a sparse set, the nonzero words and then a zero. */
    private final long[] words;

    /** A bit for each word that is not zero; null in a dense set. */
    private final long @Nullable [] summary;

    /** For each word of {@link #summary}, the number of bits in the earlier ones. */
    private final int[] ranks;

    private PositionSet(int positionCount, long[] words, long @Nullable [] summary, int[] ranks) {
        this.positionCount = positionCount;
        this.words = words;
        this.summary = summary;
        this.ranks = ranks;
        int count = 0;
        for (long word : words) {
            count += Long.bitCount(word);
        }
        memberCount = count;
    }

    /** The caller must not change {@code bits} afterwards. */
    public static PositionSet wrapBits(FixedBitSet bits) {
        return new PositionSet(bits.length(), bits.getBits(), null, new int[0]);
    }

    static boolean isSparse(long memberCount, int positionCount) {
        return memberCount * MIN_POSITIONS_PER_SPARSE_MEMBER <= positionCount;
    }

    /** {@code members[0, count)} can be in any order, and repeat. */
    static PositionSet createSparse(int[] members, int count, int positionCount) {
        long[] summary = new long[FixedBitSet.bits2words(FixedBitSet.bits2words(positionCount))];
        for (int i = 0; i < count; i++) {
            summary[members[i] >>> 12] |= 1L << (members[i] >>> 6);
        }
        int[] ranks = new int[summary.length];
        int wordCount = 0;
        for (int i = 0; i < summary.length; i++) {
            ranks[i] = wordCount;
            wordCount += Long.bitCount(summary[i]);
        }
        long[] words = new long[wordCount + 1];
        for (int i = 0; i < count; i++) {
            words[computeRank(summary, ranks, members[i] >>> 6)] |= 1L << members[i];
        }
        return new PositionSet(positionCount, words, summary, ranks);
    }

    private static int computeRank(long[] summary, int[] ranks, int wordIndex) {
        return ranks[wordIndex >>> 6] + Long.bitCount(summary[wordIndex >>> 6] & ~(-1L << wordIndex));
    }

    public int getMemberCount() {
        return memberCount;
    }

    public int getWordCount() {
        return FixedBitSet.bits2words(positionCount);
    }

    public boolean contains(int position) {
        return ((getWord(position >>> 6) >>> position) & 1) != 0;
    }

    /** Returns the bits of the 64 positions from {@code 64 * wordIndex}, without a branch that depends on them. */
    public long getWord(int wordIndex) {
        long[] nonzeroWords = summary;
        if (nonzeroWords == null) {
            return words[wordIndex];
        }
        return words[computeRank(nonzeroWords, ranks, wordIndex)]
                & -((nonzeroWords[wordIndex >>> 6] >>> wordIndex) & 1);
    }

    /**
     * Sets {@code output[i]} to word {@code firstIndex + i} for each bit {@code i} of the result, which is {@code selection} without words
     * that are known to be zero. {@code firstIndex} is a multiple of 64.
     */
    public long readWords(int firstIndex, long selection, long[] output) {
        long storedWords = summary == null ? -1L : summary[firstIndex >>> 6];
        int firstRank = summary == null ? firstIndex : ranks[firstIndex >>> 6];
        for (long remaining = selection & storedWords; remaining != 0; remaining &= remaining - 1) {
            int index = Long.numberOfTrailingZeros(remaining);
            output[index] = words[firstRank + Long.bitCount(storedWords & ~(-1L << index))];
        }
        return selection & storedWords;
    }

    /** Returns the index of the first nonzero word in [startIndex, endIndex), or {@code endIndex}. */
    public int findNextWord(int startIndex, int endIndex) {
        long[] nonzeroWords = summary;
        int index = startIndex;
        if (nonzeroWords == null) {
            while (index < endIndex && words[index] == 0) {
                index++;
            }
            return Math.min(index, endIndex);
        }
        for (; index < endIndex; index = (index | (Long.SIZE - 1)) + 1) {
            long remaining = nonzeroWords[index >>> 6] >>> index;
            if (remaining != 0) {
                return Math.min(endIndex, index + Long.numberOfTrailingZeros(remaining));
            }
        }
        return endIndex;
    }

    /** Returns the members in ascending order. */
    public int[] toArray() {
        int[] members = new int[memberCount];
        for (int count = 0, index = -1; count < members.length; ) {
            index = findNextWord(index + 1, getWordCount());
            for (long word = getWord(index); word != 0; word &= word - 1) {
                members[count++] = Long.SIZE * index + Long.numberOfTrailingZeros(word);
            }
        }
        return members;
    }

    /** Returns a read-only plain bitmap. A sparse set allocates it at each call. */
    public FixedBitSet toBits() {
        if (summary == null) {
            return new FixedBitSet(words, positionCount);
        }
        long[] allWords = new long[getWordCount()];
        for (int rank = 0, index = -1; rank < words.length - 1; rank++) {
            index = findNextWord(index + 1, allWords.length);
            allWords[index] = words[rank];
        }
        return new FixedBitSet(allWords, positionCount);
    }

    int getHeapBytes() {
        return Long.BYTES * words.length + (Long.BYTES + Integer.BYTES) * ranks.length;
    }
}
