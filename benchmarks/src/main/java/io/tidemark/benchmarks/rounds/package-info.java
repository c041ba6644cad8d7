/**
 * Measures how often a search needs a second round to all partitions, and what the alternatives to the probe cost.
 *
 * <p>Real indexes answer through the reader's executor, and the root's probe, merge and proof run in the same process. There is
 * no network.
 */
@NullMarked
package io.tidemark.benchmarks.rounds;

import org.jspecify.annotations.NullMarked;
