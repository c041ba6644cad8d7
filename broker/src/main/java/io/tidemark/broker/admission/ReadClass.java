package io.tidemark.broker.admission;

/** The reads that share one limit. A collection's expensive reads have their own, so that they cannot fill that of its cheap ones. So have the reads that need the vector lane, which can stall while the keyword lane works. */
public record ReadClass(long collectionId, boolean isExpensive, boolean usesVectorLane) {}
