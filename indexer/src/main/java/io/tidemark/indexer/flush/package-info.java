/**
 * Buffers a partition's mutations from the log, and decides when they become a segment.
 */
@NullMarked
package io.tidemark.indexer.flush;

import org.jspecify.annotations.NullMarked;
