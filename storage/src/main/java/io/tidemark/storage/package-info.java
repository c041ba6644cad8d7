/**
 * Durable storage of immutable files. An object is written once and is either absent or complete. Implementations are
 * thread-safe, every method blocks, and callers verify content with their own checksums.
 */
@NullMarked
package io.tidemark.storage;

import org.jspecify.annotations.NullMarked;
