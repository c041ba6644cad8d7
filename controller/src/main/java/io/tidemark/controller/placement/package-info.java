/**
 * Tracks the nodes' heartbeats and assigns partitions to readers and indexers. This is the leader's state, and is not
 * replicated. Not thread-safe.
 */
@NullMarked
package io.tidemark.controller.placement;

import org.jspecify.annotations.NullMarked;
