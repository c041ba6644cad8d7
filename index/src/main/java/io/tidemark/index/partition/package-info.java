/**
 * A reader's view of one partition: manifest segments, sealed runs and heads. Every source in the current list has
 * the end timestamps of all applied mutations, and each version is visible in at most one source. Queries take a
 * reference to an immutable list and no lock.
 *
 * <p>A collection with a backlog is applied later than the others, so the timestamp ranges of runs can overlap. For each
 * key, a later source in the list still has only later operations, and {@code through_ts} never decreases along the list.
 */
@NullMarked
package io.tidemark.index.partition;

import org.jspecify.annotations.NullMarked;
