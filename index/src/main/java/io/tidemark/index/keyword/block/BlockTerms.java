package io.tidemark.index.keyword.block;

import com.google.protobuf.ByteString;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.Postings;
import io.tidemark.index.keyword.term.TermBatch;
import java.lang.ref.Reference;
import java.util.function.IntFunction;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The terms of one query, looked up in one block.
 *
 * @param postings for each term, null if no searched row has it
 * @param textReader returns the stored text of a source row, without the fields that are not searched
 */
@SuppressWarnings("ArrayRecordComponent")
public record BlockTerms(BlockSnapshot snapshot, @Nullable Postings[] postings, IntFunction<ByteString> textReader) {
    public static BlockTerms findTerms(BlockSnapshot snapshot, TermBatch keys, IntFunction<ByteString> textReader) {
        return new BlockTerms(snapshot, snapshot.block.findTerms(keys, snapshot.ranges), textReader);
    }

    public BlockTerms findOtherTerms(TermBatch keys) {
        return findTerms(snapshot, keys, textReader);
    }

    public Block getBlock() {
        return snapshot.block;
    }

    /** Returns the number of searched rows. */
    public int getRowCount() {
        return snapshot.rowCount;
    }

    public boolean hasPostings() {
        for (Postings termPostings : postings) {
            if (termPostings != null) {
                return true;
            }
        }
        return false;
    }

    /** Sets the bits of the searched rows that have the term. */
    public void addTermRows(int term, FixedBitSet bits) {
        Postings termPostings = postings[term];
        if (termPostings != null) {
            try {
                for (LengthRange range : snapshot.ranges) {
                    termPostings.addRows(range, bits.getBits());
                }
            } finally {
                // The garbage collector frees the postings of a field view, which are read by address.
                Reference.reachabilityFence(termPostings);
            }
        }
    }

    /** Returns the frequency of each term in a searched row. */
    public int[] findFrequencies(int row) {
        LengthRange range = HiddenRows.findRange(snapshot.ranges, row);
        int[] rows = {row};
        int[] frequencies = new int[postings.length];
        for (int term = 0; term < frequencies.length; term++) {
            Postings termPostings = postings[term];
            if (termPostings != null) {
                termPostings.findExactFrequencies(range, rows, 1, frequencies, term);
            }
        }
        return frequencies;
    }
}
