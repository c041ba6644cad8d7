/**
 * Runs the query module's streams and timers on gRPC and real threads. Every type is thread-safe.
 */
@NullMarked
package io.tidemark.exchange;

import org.jspecify.annotations.NullMarked;
