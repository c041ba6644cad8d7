/**
 * Raft groups on Apache Ratis. A committed entry is fsynced on a majority, and a member whose disk was lost or rolled back never helps to elect a leader that lacks one. Public types are thread-safe; each state machine is called on one thread at a time.
 */
@NullMarked
package io.tidemark.raft;

import org.jspecify.annotations.NullMarked;
