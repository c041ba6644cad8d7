package io.tidemark.index.vector;

/**
 * One query's search of one head or segment.
 *
 * @param approximate false if every row of the source's partition is eligible
 */
record SourceSearch(QuerySearch query, SourceRows rows, boolean approximate) {}
