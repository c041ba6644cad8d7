/**
 * Quantization. A fixed rotation makes the components of any unit vector close to Gaussian. A row has a 6-bit <em>code</em> for
 * every four rotated components, and its <em>list</em> is the nearest of 16,384 fixed directions. For a query, the codes give a
 * <em>level</em> and a list gives a <em>list score</em>: two integer estimates of the row's score.
 *
 * <p>Nothing is trained, so both are functions of the query and the row alone, identical in every segment and on every CPU. Their
 * errors follow from the rotation and not from the data. A change to any result needs a new format version.
 */
@NullMarked
package io.tidemark.index.vector.code;

import org.jspecify.annotations.NullMarked;
