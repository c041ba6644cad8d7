/**
 * Measures the brokers' CPU time for a query that visits hundreds of readers.
 *
 * <p>Each broker is the product's, in its own process, with a simulated controller and no log. The readers run in the benchmark's
 * process: each has its own port and the product's stream and progress code, and computes its results without an index.
 */
@NullMarked
package io.tidemark.benchmarks.fanout;

import org.jspecify.annotations.NullMarked;
