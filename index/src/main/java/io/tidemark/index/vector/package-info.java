/**
 * The vector lane: cosine search over the built-in 64-component int8 embedding, or over a client's float vectors. Both
 * kinds share one code format, one scan and one rule. The subpackages depend on each other in this order: {@code kernel}
 * (SIMD loops), {@code code} (quantization), {@code store} (heads and files) and {@code search}.
 *
 * <p>Invariant: a search returns the exact top k of the <em>eligible</em> rows. In exact mode and in a small collection every
 * row is eligible. Otherwise eligibility depends only on the query and on the live documents of the row's partition at the
 * snapshot. Segment layout, batch, k, cursor and CPU change the cost and never the result, so all replicas return the same
 * pages.
 *
 * <p>One thread appends to a head. A search runs on the calling thread and on those that it is lent.
 */
@NullMarked
package io.tidemark.index.vector;

import org.jspecify.annotations.NullMarked;
