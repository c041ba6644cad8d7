/**
 * Chooses the timestamp of a read. A fresh snapshot is at or above a cut that was requested less than 2 s before the
 * read arrived, by this process's monotonic clock. Every type is thread-safe.
 */
@NullMarked
package io.tidemark.broker.snapshot;

import org.jspecify.annotations.NullMarked;
