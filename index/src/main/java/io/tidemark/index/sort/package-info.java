/**
 * Reads rows in the order of a field's values. Each instance belongs to one query's thread.
 */
@NullMarked
package io.tidemark.index.sort;

import org.jspecify.annotations.NullMarked;
