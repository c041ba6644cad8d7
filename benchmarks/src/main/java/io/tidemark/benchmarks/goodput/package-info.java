/**
 * Measures a replay and judges it by the goodput gates.
 *
 * <p>Listeners only record while requests are in flight. The reference is updated and sampled answers are checked after
 * a trial, so that checking takes no CPU from the measurement.
 */
@NullMarked
package io.tidemark.benchmarks.goodput;

import org.jspecify.annotations.NullMarked;
