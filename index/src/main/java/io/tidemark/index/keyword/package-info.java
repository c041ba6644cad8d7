/**
 * The keyword lane: exact BM25 top-k and exact statistics at any snapshot. This package is the lane's interface. Each subpackage
 * depends only on those before it:
 *
 * <ul>
 *   <li>{@code term}: terms and their hash.
 *   <li>{@code postings}: a term's rows and frequencies.
 *   <li>{@code block}: one collection's index in one source, its statistics at a snapshot, and its text fields.
 *   <li>{@code head} and {@code segment}: the two kinds of block, their field views, and the writer of files.
 *   <li>{@code scan}: the top hits.
 *   <li>{@code condition}: phrases, prefixes, sorts, counts and facets.
 * </ul>
 *
 * <p>Threading: any number of threads search an index while one appends to it. An index's monitor is acquired before a block's,
 * never after.
 */
@NullMarked
package io.tidemark.index.keyword;

import org.jspecify.annotations.NullMarked;
