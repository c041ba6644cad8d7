/**
 * Calls to readers: streams, replica choice, hedging and failover. The results of a round cover each requested
 * partition exactly once, at one snapshot. A FanOut and its rounds belong to the request's thread; the other types
 * are thread-safe.
 */
@NullMarked
package io.tidemark.broker.fanout;

import org.jspecify.annotations.NullMarked;
