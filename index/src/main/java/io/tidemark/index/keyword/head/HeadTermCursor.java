package io.tidemark.index.keyword.head;

import io.tidemark.index.keyword.block.TermCursor;
import io.tidemark.index.keyword.postings.ArrayPostings;
import io.tidemark.index.keyword.postings.PostingBuffer;
import io.tidemark.index.keyword.term.TermSorter;
import io.tidemark.index.keyword.term.TermTable;
import io.tidemark.index.keyword.term.TermWords;
import java.util.function.Consumer;

/**
 * Sorts a complete head block's terms, and inverts its term vectors with a counting sort. It arranges both in term order first,
 * in short loops whose cache misses overlap, so iterating reads memory sequentially.
 */
final class HeadTermCursor implements TermCursor {
    private final TermTable dictionary;
    private final TermVectors vectors;

    // By the term's index in sorted order.
    private final int[] ordinals;
    private final long[] firstWords;
    private final int[] byteCounts;
    private final int[] postingStarts;

    private final int[] postings;
    private int index = -1;

    HeadTermCursor(TermTable dictionary, TermVectors vectors, int rowCount) {
        this.dictionary = dictionary;
        this.vectors = vectors;
        ordinals = TermSorter.sortOrdinals(dictionary);
        firstWords = new long[ordinals.length];
        byteCounts = new int[ordinals.length];
        postingStarts = new int[ordinals.length + 1];
        postings = new int[vectors.getEntryCount()];
        gatherTerms();
        int[] nextPostings = countPostings();
        allocatePostings(nextPostings);
        for (int row = 0; row < rowCount; row++) {
            invertRow(row, nextPostings);
        }
    }

    private void gatherTerms() {
        for (int i = 0; i < ordinals.length; i++) {
            firstWords[i] = dictionary.getWord(ordinals[i], 0);
            byteCounts[i] = dictionary.getByteCount(ordinals[i]);
        }
    }

    private int[] countPostings() {
        int[] counts = new int[ordinals.length];
        for (int i = 0; i < postings.length; i++) {
            counts[TermVectors.getOrdinal(vectors.getEntry(i))]++;
        }
        return counts;
    }

    /** Replaces each ordinal's count with the index of its first posting. */
    private void allocatePostings(int[] counts) {
        for (int i = 0, start = 0; i < ordinals.length; i++) {
            int count = counts[ordinals[i]];
            counts[ordinals[i]] = start;
            start += count;
            postingStarts[i + 1] = start;
        }
    }

    private void invertRow(int row, int[] nextPostings) {
        for (int i = vectors.getEntryStart(row), end = vectors.getEntryStart(row + 1); i < end; i++) {
            int entry = vectors.getEntry(i);
            postings[nextPostings[TermVectors.getOrdinal(entry)]++] =
                    ArrayPostings.createPosting(row, TermVectors.getSaturatedFrequency(entry));
        }
    }

    @Override
    public boolean advanceTerm(TermWords term) {
        if (++index >= ordinals.length) {
            return false;
        }
        term.resize(byteCounts[index]);
        term.setWord(0, firstWords[index]);
        for (int i = 1; i < term.getWordCount(); i++) {
            term.setWord(i, dictionary.getWord(ordinals[index], i));
        }
        return true;
    }

    @Override
    public void visitPostings(PostingBuffer buffer, Consumer<PostingBuffer> consumer) {
        int start = postingStarts[index];
        int ordinal = ordinals[index];
        buffer.resize(postingStarts[index + 1] - start);
        for (int i = 0; i < buffer.count; i++) {
            int row = ArrayPostings.getRow(postings[start + i]);
            buffer.rows[i] = row;
            buffer.frequencies[i] =
                    vectors.findExactFrequency(row, ordinal, ArrayPostings.getFrequency(postings[start + i]));
        }
        consumer.accept(buffer);
    }
}
