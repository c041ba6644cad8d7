/** The clusters of benchmarks: a real one, controlled through the command line and {@code cluster.json}, and a simulated view. */
@NullMarked
package io.tidemark.benchmarks.cluster;

import org.jspecify.annotations.NullMarked;
