package io.tidemark.index.keyword;

import io.tidemark.index.io.Columns;

/** The postings of a head block, each term's in row order. Not thread-safe. */
final class HeadPostings {
    /** A posting has the row in its high half and the frequency, saturated at this value, in its low half. */
    static final int SATURATED_FREQUENCY = 0xFFFF;

    private static final int MIN_SLICE_CAPACITY = 2;

    /** For each term, the start of its slice and its posting count. */
    private int[] slices = {};

    /** A slice's capacity is a power of two. A full one is copied to the end, and not reused. */
    private int[] postings = {};

    private int postingsEnd;

    /** Stored so that the compiler cannot remove the loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchResult;

    static int getRow(int posting) {
        return posting >>> Character.SIZE;
    }

    /** Adds a row after all earlier ones. Its term vector is {@code entries} in [start, end). */
    void addRow(int row, int[] entries, int start, int end, int termCount) {
        if (slices.length < 2 * termCount) {
            slices = Buffers.ensureCapacity(slices, 2 * termCount);
        }
        prefetchSlices(entries, start, end);
        int frequency = 0;
        for (int i = start; i < end; i++) {
            frequency += TermVector.getFrequency(entries[i]);
            if (TermVector.isFinal(entries[i])) {
                addPosting(
                        TermVector.getOrdinal(entries[i]),
                        (row << Character.SIZE) | Math.min(frequency, SATURATED_FREQUENCY));
                frequency = 0;
            }
        }
    }

    /** Returns the index of a term's first posting. Later rows do not change the postings from there on. */
    int getStart(int ordinal) {
        return slices[2 * ordinal];
    }

    /** Returns the number of a term's postings whose row is below {@code rowCount}. */
    int countPostings(int ordinal, int rowCount) {
        int start = slices[2 * ordinal];
        int end = start + slices[2 * ordinal + 1];
        if (getRow(postings[end - 1]) >= rowCount) {
            end = Columns.findFirst(start, end - 1, index -> getRow(postings[index]) >= rowCount);
        }
        return end - start;
    }

    int getPosting(int index) {
        return postings[index];
    }

    private void prefetchSlices(int[] entries, int start, int end) {
        int sum = 0;
        for (int i = start; i < end; i++) {
            sum += slices[2 * TermVector.getOrdinal(entries[i])];
        }
        prefetchResult = sum;
    }

    private void addPosting(int ordinal, int posting) {
        int start = slices[2 * ordinal];
        int count = slices[2 * ordinal + 1]++;
        if (count != 1 && (count & (count - 1)) == 0) {
            int capacity = Math.max(MIN_SLICE_CAPACITY, 2 * count);
            if (postingsEnd + capacity > postings.length) {
                postings = Buffers.ensureCapacity(postings, postingsEnd + capacity);
            }
            if (count > 0) {
                System.arraycopy(postings, start, postings, postingsEnd, count);
            }
            start = postingsEnd;
            slices[2 * ordinal] = start;
            postingsEnd += capacity;
        }
        postings[start + count] = posting;
    }
}
