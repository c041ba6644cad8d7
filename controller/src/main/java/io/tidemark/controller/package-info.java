/**
 * The controller's two entry points, which bind the deterministic {@code leader} and {@code client} packages to gRPC,
 * Raft, threads and the system clock. Each entry point confines its logic to one thread and is itself thread-safe.
 */
@NullMarked
package io.tidemark.controller;

import org.jspecify.annotations.NullMarked;
