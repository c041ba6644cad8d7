/**
 * Makes the JIT compile the request path before clients need it, and decides when the broker is ready. A warm-up runs
 * once in a process, on virtual threads. It changes no collection, and the documents that it samples reach no disk, no
 * log and no client. See {@code journal/warm-start.md}.
 */
@NullMarked
package io.tidemark.broker.warmup;

import org.jspecify.annotations.NullMarked;
