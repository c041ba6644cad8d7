/**
 * The write log: Raft-replicated shards ({@link io.tidemark.log.LogServer}) and their client ({@link
 * io.tidemark.log.RemoteLogClient}).
 *
 * <p>A shard makes a batch durable and numbers its records; a cut later maps those numbers to timestamps. Invariants:
 *
 * <ul>
 *   <li>A shard numbers a batch at most once, however often and however late it arrives.
 *   <li>A record is void if its timestamp is above its own or its batch's commit deadline or its collection's drop,
 *       or if its cut lists a patch conflict for it or a revocation of its batch. The writer and all
 *       consumers evaluate that on the same committed data, so they agree.
 *   <li>A record enters a second batch only after the first copy is proved void.
 *   <li>Members report and serve only applied entries, which never change, so any member can do either.
 * </ul>
 *
 * <p>Threading: the writer's state is confined to one executor thread, each subscription has its own thread, and each
 * shard has a thread for its outgoing entry streams. gRPC callbacks only hand data over.
 */
@NullMarked
package io.tidemark.log;

import org.jspecify.annotations.NullMarked;
