/**
 * Evaluates attribute filters.
 *
 * <p>A field's column tests a lane's candidates, and its postings list the matches of a selective filter, so neither
 * costs a pass over the segment. A head has each row's terms, and indexes a field when a filter first names it.
 *
 * <p>Matches ignore visibility, so those of a segment never change and can be cached. Estimates and caches only choose
 * between plans that give the same rows. Indexes and position sets are thread-safe. Everything that is bound to a
 * query belongs to one thread, and must not be used after the query's snapshot closes.
 */
@NullMarked
package io.tidemark.index.filter;

import org.jspecify.annotations.NullMarked;
