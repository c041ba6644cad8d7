/** Measures one collection's search latency while other collections flood a local cluster. */
@NullMarked
package io.tidemark.benchmarks.fairness;

import org.jspecify.annotations.NullMarked;
