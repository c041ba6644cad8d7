/**
 * Loads a workload into a {@link io.tidemark.benchmarks.replay.SearchEngine} and replays it open-loop.
 *
 * <p>Nothing here knows the gates or the cluster's processes: results leave through {@link
 * io.tidemark.benchmarks.replay.ReplayListener}. Two platform threads schedule the queries and the writes, and each
 * request runs on its own virtual thread, so a slow response never delays another request, except that writes to one
 * document keep their order.
 */
@NullMarked
package io.tidemark.benchmarks.replay;

import org.jspecify.annotations.NullMarked;
