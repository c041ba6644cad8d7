/**
 * Meters a query's work, so that long loops check its deadline.
 */
@NullMarked
package io.tidemark.index.work;

import org.jspecify.annotations.NullMarked;
