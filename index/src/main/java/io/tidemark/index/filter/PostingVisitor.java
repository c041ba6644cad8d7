package io.tidemark.index.filter;

/** Receives the postings of one attribute block, by term and then by row. */
@FunctionalInterface
interface PostingVisitor {
    /** Returns false to skip the rest of the block. {@code row} is relative to the caller's start row. */
    boolean visitPosting(int term, int row);
}
