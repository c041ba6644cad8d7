/**
 * Assembles one node from its roles, on the main thread. A node is crash-only: SIGTERM only hands over its Raft leaderships and its clients, and a kill loses nothing more.
 */
@NullMarked
package io.tidemark.server;

import org.jspecify.annotations.NullMarked;
