/**
 * Assembles one node from its roles, on the main thread. A node is crash-only: it has no shutdown path that a kill would skip.
 */
@NullMarked
package io.tidemark.cli.node;

import org.jspecify.annotations.NullMarked;
