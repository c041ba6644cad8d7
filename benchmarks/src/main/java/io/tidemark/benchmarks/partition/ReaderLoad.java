package io.tidemark.benchmarks.partition;

/** A reader has {@code threadCount} search threads, and as many batches of {@code batchSize} queries in flight. */
record ReaderLoad(int threadCount, int batchSize) {}
