package io.tidemark.index.keyword.postings;

import io.tidemark.index.keyword.term.Buffers;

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
}
