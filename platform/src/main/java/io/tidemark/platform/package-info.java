/**
 * Calls to the operating system: thread scheduling, the budget of background work, disk space, file output, listening sockets and
 * child processes. Types are thread-safe unless they say otherwise.
 */
@NullMarked
package io.tidemark.platform;

import org.jspecify.annotations.NullMarked;
