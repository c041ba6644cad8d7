/**
 * The merge of partial results. It is associative and commutative, and a merged ranking never has a gap. Every type is
 * immutable.
 */
@NullMarked
package io.tidemark.query.merge;

import org.jspecify.annotations.NullMarked;
