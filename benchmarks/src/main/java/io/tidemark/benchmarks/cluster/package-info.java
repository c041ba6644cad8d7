/** Starts a local cluster and injects process faults, using only the command line and {@code cluster.json}. */
@NullMarked
package io.tidemark.benchmarks.cluster;

import org.jspecify.annotations.NullMarked;
