package io.tidemark.index.filter;

/** Receives the number of selected rows that have one term. */
@FunctionalInterface
interface CountVisitor {
    /** {@code sampleRow} has the term but need not be selected. It is relative to the caller's start row. */
    void visitCount(AttributeBlock block, int term, int rowCount, int sampleRow);
}
