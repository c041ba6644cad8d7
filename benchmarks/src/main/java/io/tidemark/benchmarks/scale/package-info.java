/**
 * Loads and replays a workload from many client machines. The clients never talk to each other: each derives its share
 * from the seed and its index, trials start at agreed wall-clock times, and histograms are merged afterwards. See
 * {@code docs/scaling.md}.
 */
@NullMarked
package io.tidemark.benchmarks.scale;

import org.jspecify.annotations.NullMarked;
