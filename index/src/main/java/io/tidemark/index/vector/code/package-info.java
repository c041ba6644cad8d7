/**
 * Quantization. A fixed rotation makes the components of any unit vector close to Gaussian. A row's <em>code</em> has two bits for
 * each rotated component, and its <em>list</em> is the nearest of 4,096 fixed directions. For a query, a code gives a
 * <em>level</em> and a list gives a <em>list score</em>: two integer estimates of the row's score.
 *
 * <p>Nothing is trained, so both are functions of the query and the row alone, identical in every segment and on every CPU. Their
 * errors follow from the rotation and not from the data. A change to any result needs a new format version.
 */
@NullMarked
package io.tidemark.index.vector.code;

import org.jspecify.annotations.NullMarked;
