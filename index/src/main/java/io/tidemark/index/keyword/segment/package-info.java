/**
 * The keyword file of a segment, which has one {@link io.tidemark.index.keyword.segment.SegmentBlock} for each collection,
 * and its writer. A flush and a merge both combine the sorted terms of their inputs, and map each posting's row: nothing is
 * tokenized.
 *
 * <p>Invariants: a block's rows are ordered by length and then by source row. A file's bytes depend only on its rows and on
 * the process's hash seed, not on how the inputs divided the rows.
 *
 * <p>Threading: an open file is immutable and thread-safe. A writer belongs to one thread.
 */
@NullMarked
package io.tidemark.index.keyword.segment;

import org.jspecify.annotations.NullMarked;
