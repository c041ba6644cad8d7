/**
 * Finds the best rows of a query, one {@link io.tidemark.index.keyword.postings.LengthRange} at a time. In each, it adds up the
 * cheapest tiers of postings until the others cannot reach the threshold, looks up the others for the remaining candidates, and
 * scores the survivors exactly, from their postings.
 *
 * <p>Invariant: a row is skipped only if its upper bound is below the final k-th score, or if it loses a tie on id. Costs and
 * estimates only choose between plans with the same result.
 *
 * <p>Threading: a scan belongs to the calling thread, which retains about 2.1 MB of buffers.
 */
@NullMarked
package io.tidemark.index.keyword.scan;

import org.jspecify.annotations.NullMarked;
