/**
 * What a controller member does besides applying entries: it batches requests into cuts, tracks heartbeats, plans the
 * placement and streams the view. None of this state is replicated; clients resend their requests to a new leader.
 * Clock, randomness, Raft and transport are parameters. Not thread-safe.
 */
@NullMarked
package io.tidemark.controller.leader;

import org.jspecify.annotations.NullMarked;
