/**
 * Batched search. A scan of the codes collects <em>candidates</em> with their levels. They are scored exactly, highest level first,
 * until the scores show that lower levels and further lists are unlikely to hold one of the collection's best hits.
 *
 * <p>{@code SearchRule}, {@code LeadingScores} and the order of steps in {@code PartitionSearch} determine results. Everything else,
 * including every estimate and prediction, affects only the cost. A query belongs to one thread at a time, except
 * that the threads of a scan report to its {@code LevelCollector}.
 */
@NullMarked
package io.tidemark.index.vector.search;

import org.jspecify.annotations.NullMarked;
