/**
 * Calls to the operating system: thread scheduling, CPU accounting, disk space, file output and child processes. Types are
 * thread-safe unless they say otherwise.
 */
@NullMarked
package io.tidemark.platform;

import org.jspecify.annotations.NullMarked;
