/**
 * All of the lane's Vector API code. Every kernel gives the same result at every vector width, except for a floating-point sum
 * whose caller bounds the difference.
 *
 * <p>Uncompiled Vector API code is about 100 times slower. A kernel therefore has no rare branch, which would deoptimize it,
 * and calls no method that takes or returns a vector. Kernels are stateless, and do not check addresses: the caller must.
 */
@NullMarked
package io.tidemark.index.vector.kernel;

import org.jspecify.annotations.NullMarked;
