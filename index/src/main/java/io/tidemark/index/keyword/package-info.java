/**
 * The keyword lane: exact BM25 top-k and exact statistics at any snapshot.
 *
 * <p>A head or segment is a list of {@link io.tidemark.index.keyword.Block blocks}. A block indexes at most 65,535 rows
 * of one collection with its own dictionary, in two directions:
 *
 * <ul>
 *   <li><b>Postings</b> map a term to rows and one-byte <i>impacts</i>, which are upper bounds of BM25's frequency
 *       factor. They select candidates.
 *   <li><b>Term vectors</b> map a row to its terms and exact frequencies. Scores are computed from them,
 *       unless a block has one query term whose impact and row length determine its frequency.
 *       They also maintain live document frequencies, and they are the only input of a merge.
 * </ul>
 *
 * <p>A plain request runs a {@link io.tidemark.index.keyword.QueryScan}. One with conditions, a sort, a count or facets
 * first computes its matches in {@link io.tidemark.index.keyword.ConditionalSearch}.
 *
 * <p>Invariant: a row is skipped only if its upper bound is below the final k-th score, or if it loses a tie on id.
 *
 * <p>Threading: a block's monitor guards its live counts, which fresh queries read optimistically, and, in a head, its
 * contents. The queries of a snapshot share its {@link io.tidemark.index.keyword.BlockSnapshot}s. An index's monitor is acquired
 * before a block's, never after. Search state belongs to the calling thread, which retains about 850 KB of buffers.
 */
@NullMarked
package io.tidemark.index.keyword;

import org.jspecify.annotations.NullMarked;
