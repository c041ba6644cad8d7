/**
 * Exact keyword search without a statistics round. A wrong estimate can fail the proof, but cannot change a proved answer.
 * No type has state.
 */
@NullMarked
package io.tidemark.query.proof;

import org.jspecify.annotations.NullMarked;
