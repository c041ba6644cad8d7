package io.tidemark.index.keyword.postings;

import io.tidemark.index.keyword.term.Buffers;
import java.util.Arrays;

/** Reusable block rows with their exact frequencies, in any order. Not thread-safe. */
public final class PostingBuffer {
    public int[] rows = new int[64];
    public int[] frequencies = new int[64];
    public int count;

    /** The caller then sets the first {@code newCount} postings. */
    public void resize(int newCount) {
        if (newCount > rows.length) {
            rows = Buffers.ensureCapacity(rows, newCount);
            frequencies = Buffers.ensureCapacity(frequencies, newCount);
        }
        count = newCount;
    }

    public void appendPostings(PostingBuffer other) {
        int start = count;
        resize(count + other.count);
        System.arraycopy(other.rows, 0, rows, start, other.count);
        System.arraycopy(other.frequencies, 0, frequencies, start, other.count);
    }

    /** Sorts the postings by row, and replaces those of each row with one that has the sum of their frequencies. */
    public void sumByRow() {
        long[] postings = new long[count];
        for (int i = 0; i < count; i++) {
            postings[i] = ((long) rows[i] << Integer.SIZE) | frequencies[i];
        }
        Arrays.sort(postings);
        count = 0;
        for (long posting : postings) {
            int row = (int) (posting >>> Integer.SIZE);
            if (count > 0 && rows[count - 1] == row) {
                frequencies[count - 1] += (int) posting;
            } else {
                rows[count] = row;
                frequencies[count++] = (int) posting;
            }
        }
    }
}
