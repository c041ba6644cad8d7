/**
 * The vector lane: cosine search over 64-component int8 embeddings.
 *
 * <p>Heads and segments have one layout, in row order: each row's vector and its 16 product quantization codes. A search
 * scans the codes with byte permutes and scores the remaining candidates exactly. A batch of queries shares each pass
 * over memory. A large collection in a segment also has its codes ordered by inverted list, so that a scan skips most of them.
 *
 * <p>Invariant: a search returns the exact top k of the <em>eligible</em> rows. In exact mode every row is eligible.
 * Otherwise eligibility depends only on the query, the row's vector and the live rows of its partition at the snapshot
 * (see {@code Eligibility} and {@code EligibilitySelector}). Segment layout, batch, k, cursor and vector width change the cost
 * and never the result, so all replicas return the same pages.
 *
 * <p>One thread appends to a head. Searches take no locks and run on the calling thread.
 */
@NullMarked
package io.tidemark.index.vector;

import org.jspecify.annotations.NullMarked;
