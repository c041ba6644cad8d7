/**
 * Access to the sequenced write log. Implementations are thread-safe and never expose a void or unsequenced record.
 */
@NullMarked
package io.tidemark.api.log;

import org.jspecify.annotations.NullMarked;
