/**
 * The replicated state: a pure function of the Raft log, with no clock, randomness or I/O. Not thread-safe.
 *
 * <p>Invariants: cuts tile the timestamp line; each log record is in exactly one cut; the GC horizon, the truncation
 * point and each {@code flushed_ts} never decrease; the horizon never passes a live pin; an object is reported as
 * garbage only if no manifest refers to it or ever will.
 */
@NullMarked
package io.tidemark.controller.state;

import org.jspecify.annotations.NullMarked;
