/**
 * Counts the values of a field, and finds the types that it has, at one snapshot. Each instance belongs to one query's
 * thread.
 */
@NullMarked
package io.tidemark.index.facet;

import org.jspecify.annotations.NullMarked;
