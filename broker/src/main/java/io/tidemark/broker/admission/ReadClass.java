package io.tidemark.broker.admission;

/** The reads that share one limit. A collection's expensive reads have their own, so that they cannot fill that of its cheap ones. */
public record ReadClass(long collectionId, boolean isExpensive) {}
