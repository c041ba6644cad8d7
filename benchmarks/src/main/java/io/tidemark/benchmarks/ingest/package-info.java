/** Measures how many documents a second a local cluster accepts while they stay searchable within 2 s. */
@NullMarked
package io.tidemark.benchmarks.ingest;

import org.jspecify.annotations.NullMarked;
