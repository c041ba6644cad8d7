/**
 * The vector lane: cosine search over the built-in 64-component int8 embedding, or over a client's float vectors.
 *
 * <p>Each row has its vector and a short code. A scan of the codes estimates each row's score as a one-byte
 * <em>level</em>, which depends only on the query and the row. Rows are then scored exactly, highest level first, until
 * the scores prove that lower levels are unlikely to hold a hit. A batch of queries shares each pass over the codes. A large
 * collection in a segment also has its codes ordered by inverted list, so that a scan skips most of them.
 *
 * <p>Invariant: a search returns the exact top k of the <em>eligible</em> rows. In exact mode every row is eligible.
 * Otherwise eligibility depends only on the query and on the live matches of the row's partition at the snapshot (see
 * {@code ApproximateSearch} and {@code SinglePassSearch}). Segment layout, batch, k, cursor and vector width change the cost and never the result, so
 * all replicas return the same pages.
 *
 * <p>One thread appends to a head. Searches take no locks and run on the calling thread.
 */
@NullMarked
package io.tidemark.index.vector;

import org.jspecify.annotations.NullMarked;
