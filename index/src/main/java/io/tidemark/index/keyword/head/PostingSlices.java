package io.tidemark.index.keyword.head;

import io.tidemark.index.io.Columns;
import io.tidemark.index.keyword.postings.ArrayPostings;
import io.tidemark.index.keyword.postings.Postings;
import io.tidemark.index.keyword.term.Buffers;
import io.tidemark.index.keyword.term.TermBatch;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The searchable postings of a head block: a growing slice of one array for each term. Not thread-safe. */
final class PostingSlices {
    private static final int MIN_SLICE_CAPACITY = 2;

    /** A term gets a counter index with its next posting after this many, a power of two. */
    private static final int COUNTER_POSTING_COUNT = 64;

    private static final int HEADER_STRIDE = 4;
    private static final int COUNT = 1;
    private static final int MAX_FREQUENCY = 2;
    private static final int COUNTER = 3;

    /** For each term: the start of its slice, its posting count, its maximum frequency, and its counter index plus 1. */
    private int[] headers = {};

    /** A slice's capacity is a power of two. A full one is copied to the end, and not reused. */
    private int[] postings = {};

    private int postingsEnd;
    private int counterCount;
    private int rowCount;

    /** Stored so that the compiler cannot remove the loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchResult;

    /** Adds the rows below {@code newRowCount} that it does not have yet. */
    void invertRows(TermVectors vectors, int newRowCount, int termCount) {
        if (headers.length < HEADER_STRIDE * termCount) {
            headers = Buffers.ensureCapacity(headers, HEADER_STRIDE * termCount);
        }
        for (; rowCount < newRowCount; rowCount++) {
            int start = vectors.getEntryStart(rowCount);
            int end = vectors.getEntryStart(rowCount + 1);
            int sum = 0;
            for (int i = start; i < end; i++) {
                sum += headers[HEADER_STRIDE * TermVectors.getOrdinal(vectors.getEntry(i))];
            }
            prefetchResult = sum;
            for (int i = start; i < end; i++) {
                int entry = vectors.getEntry(i);
                addPosting(HEADER_STRIDE * TermVectors.getOrdinal(entry), TermVectors.getSaturatedFrequency(entry));
            }
        }
    }

    int prefetchFields() {
        return headers.length + postings.length;
    }

    /** Loads the first postings of the terms whose ordinals {@code keys} has, in a short loop whose cache misses overlap. */
    void prefetchTerms(TermBatch keys) {
        int sum = 0;
        for (int term = 0; term < keys.count && postingsEnd > 0; term++) {
            sum += postings[headers[HEADER_STRIDE * Math.max(0, keys.ordinals[term])]];
        }
        prefetchResult = sum;
    }

    /** Returns the term's postings in the first {@code searchedRowCount} rows, or null if it has none. */
    @Nullable
    Postings findPostings(int ordinal, int searchedRowCount, IntUnaryOperator largeFrequencies) {
        int header = HEADER_STRIDE * ordinal;
        int start = headers[header];
        int end = start + headers[header + COUNT];
        if (searchedRowCount < rowCount && ArrayPostings.getRow(postings[end - 1]) >= searchedRowCount) {
            end = Columns.findFirst(start, end - 1, index -> ArrayPostings.getRow(postings[index]) >= searchedRowCount);
        }
        return end == start
                ? null
                : new ArrayPostings(
                        postings,
                        start,
                        end - start,
                        headers[header + MAX_FREQUENCY],
                        headers[header + COUNTER] - 1,
                        largeFrequencies);
    }

    /** Sets the bits of the term's rows below {@code bits.length()}. */
    void addRows(int ordinal, FixedBitSet bits) {
        int header = HEADER_STRIDE * ordinal;
        int end = headers[header] + headers[header + COUNT];
        for (int i = headers[header]; i < end && ArrayPostings.getRow(postings[i]) < bits.length(); i++) {
            bits.set(ArrayPostings.getRow(postings[i]));
        }
    }

    private void addPosting(int header, int frequency) {
        int count = headers[header + COUNT]++;
        if (count != 1 && (count & (count - 1)) == 0) {
            growSlice(header, count);
        }
        headers[header + MAX_FREQUENCY] = Math.max(headers[header + MAX_FREQUENCY], frequency);
        postings[headers[header] + count] = ArrayPostings.createPosting(rowCount, frequency);
    }

    private void growSlice(int header, int count) {
        int capacity = Math.max(MIN_SLICE_CAPACITY, 2 * count);
        if (postingsEnd + capacity > postings.length) {
            postings = Buffers.ensureCapacity(postings, postingsEnd + capacity);
        }
        if (count > 0) {
            System.arraycopy(postings, headers[header], postings, postingsEnd, count);
        }
        headers[header] = postingsEnd;
        postingsEnd += capacity;
        if (count == COUNTER_POSTING_COUNT) {
            headers[header + COUNTER] = ++counterCount;
        }
    }
}
