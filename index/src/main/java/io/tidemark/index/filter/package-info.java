/**
 * Attribute filters, sorts, facets and type checks.
 *
 * <p>An attribute value is a term: a prefix of field and type, and a key. For each prefix, a segment has a sorted dictionary of
 * keys, a column from rows to their ordinals, and postings from ordinals to their rows. The column tests a lane's candidates, and the
 * postings list the matches of a selective filter, so neither costs a pass over the segment. A head has each row's terms, and indexes
 * a field when a filter first names it.
 *
 * <p>Matches ignore visibility, so those of a segment never change and can be cached. Estimates and caches only choose between plans
 * that give the same rows. Indexes and position sets are thread-safe. Everything that is bound to a query belongs to one thread, and
 * must not be used after the query's snapshot closes, because columns are read without liveness checks.
 */
@NullMarked
package io.tidemark.index.filter;

import org.jspecify.annotations.NullMarked;
