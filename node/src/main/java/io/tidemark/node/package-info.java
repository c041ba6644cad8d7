/**
 * What the roles of one process share: configuration, the RPC server, channels and metrics. Every type is thread-safe.
 */
@NullMarked
package io.tidemark.node;

import org.jspecify.annotations.NullMarked;
