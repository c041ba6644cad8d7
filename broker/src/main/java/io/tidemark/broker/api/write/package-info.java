/**
 * The routes of writes and of the change feed, with their parser. Handlers are thread-safe.
 */
@NullMarked
package io.tidemark.broker.api.write;

import org.jspecify.annotations.NullMarked;
