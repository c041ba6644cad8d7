/**
 * Decides when a call runs: it waits for its snapshot, passes admission, and joins a batch on a worker thread. The policy
 * takes the time as a parameter and has no threads; {@code journal/reader-scheduling.md} explains its constants.
 */
@NullMarked
package io.tidemark.reader.schedule;

import org.jspecify.annotations.NullMarked;
