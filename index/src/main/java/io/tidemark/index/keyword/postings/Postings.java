package io.tidemark.index.keyword.postings;

import java.util.Arrays;

/** One term's postings in one block. */
public abstract sealed class Postings permits ArrayPostings, MappedPostings {
    /** Stands for this and every higher frequency; {@link #findLargeFrequency} has the exact one. */
    public static final int SATURATED_FREQUENCY = Byte.MAX_VALUE;

    public static final int NO_COUNTER = -1;

    /** The most rows that one call looks up: a set of them is the bits of a long. */
    public static final int MAX_LOOKUP_COUNT = Long.SIZE;

    /** Decoding a list may overwrite this many further elements. */
    public static final int DECODE_PADDING = 16;

    // A range's descriptor has the maximum frequency in its low 7 bits and the single tier's code in the next 12. The
    // code
    // is the length of the single list, or one of the following two.
    static final int FREQUENCY_BITS = 7;
    static final int DESCRIPTOR_BITS = FREQUENCY_BITS + 12;
    static final int BITMAP_CODE = 4094;
    static final int COLUMN_CODE = 4095;

    static final int DIRECTORY_STRIDE = 3;
    static final int COUNTED_START = 1;
    static final int SINGLE_START = 2;

    private static final int OVERHEAD_BYTES = 96;

    /** For each range and one after the last: the descriptor, and where its counted tier and its single tier start. */
    final int[] directory;

    private final int counterIndex;

    Postings(int rangeCount, int counterIndex) {
        directory = new int[DIRECTORY_STRIDE * (rangeCount + 1)];
        this.counterIndex = counterIndex;
    }

    /** Returns a small number that identifies a frequent term in its block, or {@link #NO_COUNTER} for a rare term. */
    public final int getCounterIndex() {
        return counterIndex;
    }

    /** Returns a saturated upper bound of the frequencies in the range, which is 0 only if it has no posting. */
    public final int getMaxFrequency(LengthRange range) {
        return directory[DIRECTORY_STRIDE * range.index()] & SATURATED_FREQUENCY;
    }

    /** Returns true if the single tier is a bitmap. Unlike a single list, it includes the rows of the counted list. */
    public final boolean hasBitmap(LengthRange range) {
        return getSingleCode(range) == BITMAP_CODE;
    }

    /** Returns true if the counted tier is a column, with a frequency byte for every row. There is then no single tier. */
    public final boolean hasColumn(LengthRange range) {
        return getSingleCode(range) == COLUMN_CODE;
    }

    public final int getSingleListSize(LengthRange range) {
        int code = getSingleCode(range);
        return code < BITMAP_CODE ? code : 0;
    }

    public final int getCountedListSize(LengthRange range) {
        return directory[DIRECTORY_STRIDE * (range.index() + 1) + COUNTED_START] - getCountedStart(range);
    }

    final int getSingleCode(LengthRange range) {
        return directory[DIRECTORY_STRIDE * range.index()] >>> FREQUENCY_BITS;
    }

    final int getCountedStart(LengthRange range) {
        return directory[DIRECTORY_STRIDE * range.index() + COUNTED_START];
    }

    /**
     * Returns the heap and the direct memory that this object retains. It counts the array of a head as its own.
     *
     * @param isDerived true for the postings of a field view, which are in no file
     */
    public final long estimateSizeBytes(boolean isDerived) {
        long objectBytes = OVERHEAD_BYTES + (long) Integer.BYTES * directory.length;
        if (this instanceof ArrayPostings array) {
            return objectBytes + array.countArrayBytes();
        }
        return objectBytes + (isDerived ? (long) getCountedBytes() + getSingleBytes() : 0);
    }

    /** Returns the number of rows that have the term. */
    public abstract int getRowCount();

    /** Returns the size of the counted tiers of all ranges. */
    public abstract int getCountedBytes();

    /** Returns the size of the single tiers of all ranges. */
    public abstract int getSingleBytes();

    /** Appends the range's counted list, with the {@code summand} of one occurrence and the {@code weight} of a gain of 1. */
    public abstract void decodeCountedList(LengthRange range, int summand, float weight, DecodedPostings output);

    /**
     * Writes the saturated frequencies of a positive {@code count} of block rows of the range to {@code frequencies}, from
     * {@code start}.
     */
    public abstract void findFrequencies(LengthRange range, int[] rows, int count, int[] frequencies, int start);

    /** Sets bit {@code i} of the result if {@code rows[i]} has the term. Overwrites {@code count} elements of {@code scratch}. */
    public long findRows(LengthRange range, int[] rows, int count, int[] scratch) {
        findFrequencies(range, rows, count, scratch, 0);
        long found = 0;
        for (int i = 0; i < count; i++) {
            found |= (long) (-scratch[i] >>> 31) << i;
        }
        return found;
    }

    /** Returns the exact frequency of a block row whose stored one is saturated. */
    public abstract int findLargeFrequency(int row);

    /** Sets the bits of the term's rows in the range. {@code words} covers the block. */
    public final void addRows(LengthRange range, long[] words) {
        addRows(range, words, range.getStartWord());
    }

    abstract void addRows(LengthRange range, long[] words, int startWord);

    /** Sets the bits of the rows with a positive, unsaturated {@code frequency} in empty words that start at the range. */
    abstract void addFrequencyRows(LengthRange range, int frequency, long[] rangeWords);

    /**
     * Retains the rows of {@code rangeWords} that have an unsaturated {@code frequency}, which can be 0.
     *
     * @param scratch as long as {@code rangeWords}
     */
    public final void retainFrequency(LengthRange range, int frequency, long[] rangeWords, long[] scratch) {
        Arrays.fill(scratch, 0);
        if (frequency == 0) {
            addRows(range, scratch, 0);
        } else {
            addFrequencyRows(range, frequency, scratch);
        }
        long inversion = frequency == 0 ? -1 : 0;
        for (int i = 0; i < rangeWords.length; i++) {
            rangeWords[i] &= scratch[i] ^ inversion;
        }
    }

    /** Replaces the contents of {@code buffer} with the postings in the range. */
    public abstract void readPostings(LengthRange range, PostingBuffer buffer);

    /** Counts the term's rows that are set in {@code rangeWords}, whose bit 0 is the range's first row. */
    public abstract int countRows(LengthRange range, long[] rangeWords);

    /** As {@link #findFrequencies}, without saturation. */
    public final void findExactFrequencies(LengthRange range, int[] rows, int count, int[] frequencies, int start) {
        findFrequencies(range, rows, count, frequencies, start);
        resolveLargeFrequencies(range, rows, count, frequencies, start);
    }

    final void resolveLargeFrequencies(LengthRange range, int[] rows, int count, int[] frequencies, int start) {
        if (getMaxFrequency(range) == SATURATED_FREQUENCY) {
            for (int i = 0; i < count; i++) {
                if (frequencies[start + i] == SATURATED_FREQUENCY) {
                    frequencies[start + i] = findLargeFrequency(rows[i]);
                }
            }
        }
    }
}
