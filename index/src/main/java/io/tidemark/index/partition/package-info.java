/**
 * A reader's view of one partition: manifest segments, sealed runs and heads. Every source in the current list has
 * the end timestamps of all applied mutations, and each version is visible in at most one source. Queries take a
 * reference to an immutable list and no lock.
 */
@NullMarked
package io.tidemark.index.partition;

import org.jspecify.annotations.NullMarked;
