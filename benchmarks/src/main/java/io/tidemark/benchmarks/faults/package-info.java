/**
 * Injects one fault at a time into a local cluster under load, and measures what clients see. One thread injects, and
 * the next fault starts only after the cluster has recovered from the last.
 */
@NullMarked
package io.tidemark.benchmarks.faults;

import org.jspecify.annotations.NullMarked;
