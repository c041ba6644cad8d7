package io.tidemark.index.keyword.block;

import com.google.protobuf.ByteString;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.Postings;
import io.tidemark.index.keyword.term.TermBatch;
import io.tidemark.index.work.WorkMeter;
import java.lang.ref.Reference;
import java.util.Objects;
import java.util.function.IntFunction;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The terms of one query, looked up in one block. Not thread-safe. */
public final class BlockTerms {
    private final BlockSnapshot snapshot;
    private final IntFunction<ByteString> textReader;
    /** Null if the postings are never released. */
    private final @Nullable TermBatch keys;

    private @Nullable Postings @Nullable [] postings;

    /** @param textReader returns the stored text of a source row, without the fields that are not searched */
    public BlockTerms(BlockSnapshot snapshot, @Nullable Postings[] postings, IntFunction<ByteString> textReader) {
        this(snapshot, textReader, null);
        this.postings = postings;
    }

    private BlockTerms(BlockSnapshot snapshot, IntFunction<ByteString> textReader, @Nullable TermBatch keys) {
        this.snapshot = snapshot;
        this.textReader = textReader;
        this.keys = keys;
    }

    public static BlockTerms findTerms(BlockSnapshot snapshot, TermBatch keys, IntFunction<ByteString> textReader) {
        return new BlockTerms(snapshot, snapshot.findTerms(keys), textReader);
    }

    /** Returns <i>transient</i> terms, which are looked up at each first use after {@link #releasePostings}. */
    public static BlockTerms createTransient(
            BlockSnapshot snapshot, TermBatch keys, IntFunction<ByteString> textReader) {
        return new BlockTerms(snapshot, textReader, keys);
    }

    public BlockSnapshot snapshot() {
        return snapshot;
    }

    public IntFunction<ByteString> textReader() {
        return textReader;
    }

    /** Returns each term's postings, or null if no searched row has it. */
    public @Nullable Postings[] postings() {
        if (postings == null) {
            postings = snapshot.findTerms(Objects.requireNonNull(keys));
        }
        return postings;
    }

    public boolean isTransient() {
        return keys != null;
    }

    /** Call it after each step that uses the postings, and before that step starts on another block. */
    public void releasePostings() {
        if (isTransient()) {
            @Nullable Postings[] released = postings;
            try {
                postings = null;
            } finally {
                // The garbage collector frees the postings of a field view, which are read by address.
                Reference.reachabilityFence(released);
            }
        }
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
        for (Postings termPostings : postings()) {
            if (termPostings != null) {
                return true;
            }
        }
        return false;
    }

    /** Sets the bits of the searched rows that have the term. */
    public void addTermRows(int term, FixedBitSet bits) {
        Postings termPostings = postings()[term];
        if (termPostings != null) {
            WorkMeter.recordWork((long) termPostings.getCountedBytes() + termPostings.getSingleBytes());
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
        int[] frequencies = new int[postings().length];
        for (int term = 0; term < frequencies.length; term++) {
            Postings termPostings = postings()[term];
            if (termPostings != null) {
                termPostings.findExactFrequencies(range, rows, 1, frequencies, term);
            }
        }
        WorkMeter.recordWork(WorkMeter.UNITS_PER_LOOKUP * frequencies.length);
        return frequencies;
    }
}
