package io.tidemark.broker.write;

/**
 * The unit of fairness among writes. A collection has two flows, so that its live edits do not wait behind its own import.
 */
record WriteFlow(long collectionId, boolean isBulk) {}
