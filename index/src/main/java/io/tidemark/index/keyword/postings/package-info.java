/**
 * One term's rows and frequencies in one block, divided by {@link io.tidemark.index.keyword.postings.LengthRange}.
 *
 * <p>In each range a term has up to two <i>tiers</i>, which a search can read separately. The <i>counted</i> tier stores a
 * frequency with each row. The <i>single</i> tier has the other rows, whose frequency is 1.
 *
 * <p>Invariants: the rows of a list ascend, and a stored frequency is exact unless it is {@link
 * io.tidemark.index.keyword.postings.Postings#SATURATED_FREQUENCY}. Postings and ranges are immutable; an encoder belongs to one
 * thread.
 */
@NullMarked
package io.tidemark.index.keyword.postings;

import org.jspecify.annotations.NullMarked;
