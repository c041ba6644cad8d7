/**
 * Failure scenarios under open-loop load. A scenario's thread injects the faults and names the phases, while {@link
 * io.tidemark.benchmarks.failure.Traffic} replays the workload without a pause between them.
 */
@NullMarked
package io.tidemark.benchmarks.failure;

import org.jspecify.annotations.NullMarked;
