/**
 * Batches: the unit in which queries travel. Every type is immutable.
 */
@NullMarked
package io.tidemark.query.batch;

import org.jspecify.annotations.NullMarked;
