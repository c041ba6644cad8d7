/**
 * A node's connection to the controller. Implementations are thread-safe, and their state only moves forward.
 */
@NullMarked
package io.tidemark.api.cluster;

import org.jspecify.annotations.NullMarked;
