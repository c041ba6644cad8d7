/**
 * Request framing, routing, API keys, request guards, batches, error responses and metrics. Handlers are thread-safe and run on a
 * virtual thread for each request. A request's result is complete in memory before its
 * first byte is sent, so a failure never yields a partial result.
 */
@NullMarked
package io.tidemark.broker.http;

import org.jspecify.annotations.NullMarked;
