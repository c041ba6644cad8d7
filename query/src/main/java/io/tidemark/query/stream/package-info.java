/**
 * Both ends of a stream of batches, without its transport. Each query of a batch gets at most one result, in any order.
 * Every type is thread-safe, and calls no listener while it holds a monitor.
 */
@NullMarked
package io.tidemark.query.stream;

import org.jspecify.annotations.NullMarked;
