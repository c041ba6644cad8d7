/**
 * The vectors, codes and lists of heads and segments, as {@code VectorTable}s in native memory. Vectors are in row order. Codes are in
 * <em>slot</em> order, which is list order in a large table and row order otherwise. The order affects only the cost of a search.
 *
 * <p>A segment's tables are immutable. One thread appends to a head's, and never changes the bits of a published row.
 */
@NullMarked
package io.tidemark.index.vector.store;

import org.jspecify.annotations.NullMarked;
