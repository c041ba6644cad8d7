/**
 * The routes that manage collections, pins and the cluster, with their parsers. Handlers are thread-safe.
 */
@NullMarked
package io.tidemark.broker.api.admin;

import org.jspecify.annotations.NullMarked;
