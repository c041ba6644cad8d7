/**
 * Bounds on concurrent reads and on request memory. Excess work is refused with overloaded before it has any effect.
 * Every public type is thread-safe, except permits, their delays and reservations, which belong to one request.
 */
@NullMarked
package io.tidemark.broker.admission;

import org.jspecify.annotations.NullMarked;
