/**
 * What a search needs from a head or a segment: the {@link io.tidemark.index.keyword.block.Block} of a collection, and its exact
 * statistics at any snapshot.
 *
 * <p>Invariant: a term's live document frequency is its number of postings, minus those whose rows are hidden at the snapshot.
 * Every cached count names the length of the end log for which it holds, so no cache is ever invalidated.
 *
 * <p>Threading: queries share blocks and their snapshots. Sets of hidden rows are immutable and copied on write, so a query
 * reads them without a lock.
 */
@NullMarked
package io.tidemark.index.keyword.block;

import org.jspecify.annotations.NullMarked;
