/**
 * Decides when a call runs: it waits for its snapshot, and then for its collection's turn on a worker thread. The policy
 * takes the time as a parameter and has no threads; {@code journal/read-queue.md} explains it.
 */
@NullMarked
package io.tidemark.reader.schedule;

import org.jspecify.annotations.NullMarked;
