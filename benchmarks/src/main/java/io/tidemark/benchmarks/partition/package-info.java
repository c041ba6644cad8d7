/**
 * Measures the CPU time of both lanes on one partition of a large collection, and the recall of that collection.
 *
 * <p>The partition is written with the indexer's segment writer, without a log or an object store. It is queried over
 * loopback gRPC through the reader's stream, queue and executor, which run in the benchmark's process.
 */
@NullMarked
package io.tidemark.benchmarks.partition;

import org.jspecify.annotations.NullMarked;
