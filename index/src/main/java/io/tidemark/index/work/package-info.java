/**
 * Meters a query's work, so that long loops check its deadline, and splits a batch over threads.
 */
@NullMarked
package io.tidemark.index.work;

import org.jspecify.annotations.NullMarked;
