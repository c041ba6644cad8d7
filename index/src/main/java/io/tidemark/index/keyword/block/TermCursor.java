package io.tidemark.index.keyword.block;

import io.tidemark.index.keyword.postings.PostingBuffer;
import io.tidemark.index.keyword.term.TermWords;
import java.util.function.Consumer;

/** Iterates over a block's terms, in ascending order of their unsigned bytes. Not thread-safe. */
public interface TermCursor {
    /** Moves to the first or next term and copies it to {@code term}. Returns false at the end. */
    boolean advanceTerm(TermWords term);

    /** Passes each posting of the current term once, by filling {@code buffer} for each call of {@code consumer}. */
    void visitPostings(PostingBuffer buffer, Consumer<PostingBuffer> consumer);
}
