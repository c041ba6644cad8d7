/**
 * Compares Tidemark with another search system under the same traffic, cores and gates.
 *
 * <p>A {@code PeerDatabase} owns a peer's processes and translates requests. {@code PeerEngine} adds what an application
 * would add to any peer: write batching, rank fusion and cursors. Both are thread-safe. Only one system runs at a time;
 * the other's processes are stopped with SIGSTOP, so neither merges for free nor takes the other's CPU.
 */
@NullMarked
package io.tidemark.benchmarks.peer;

import org.jspecify.annotations.NullMarked;
