/**
 * Attribute filters. An attribute value is a term, and a filter is a tree over term ranges. A head tests each row's
 * terms; a segment evaluates postings and ordinal columns into a bitmap, which is immutable and thread-safe.
 * Facets, sorts and type checks read the same terms, for one query on one thread.
 */
@NullMarked
package io.tidemark.index.filter;

import org.jspecify.annotations.NullMarked;
