/**
 * Measures the requests that meet freshly started nodes. A command runs its steps on the main thread, while the
 * replayer's threads record the requests. No measured request is repeated after a broker has refused it.
 */
@NullMarked
package io.tidemark.benchmarks.restart;

import org.jspecify.annotations.NullMarked;
