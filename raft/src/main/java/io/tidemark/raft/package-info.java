/**
 * Raft groups on Apache Ratis. A committed entry is fsynced on a majority, and a member whose disk was lost or rolled back never helps to elect a leader that lacks one.
 *
 * <p>The controller commits who the members should be, and each leader changes its Raft configuration to match. A peer id is
 * an index into that membership and is never reused, so the Raft log stores no address.
 *
 * <p>Public types are thread-safe; each state machine is called on one thread at a time.
 */
@NullMarked
package io.tidemark.raft;

import org.jspecify.annotations.NullMarked;
