/**
 * What a broker knows of the readers and the other brokers, and which of them get a batch. That knowledge may be stale: a
 * reader answers at exactly the batch's snapshot or fails it. Types are thread-safe unless they say otherwise.
 */
@NullMarked
package io.tidemark.query.route;

import org.jspecify.annotations.NullMarked;
