/**
 * Keeps the assigned partitions loaded and current. One supervisor thread owns the set of replicas and the log
 * subscriptions, and never waits for the object store. A replica is in at most one subscription, whose thread is its only
 * writer. Downloads and delta compaction run in the background, and queries read without locks.
 */
@NullMarked
package io.tidemark.reader.replica;

import org.jspecify.annotations.NullMarked;
