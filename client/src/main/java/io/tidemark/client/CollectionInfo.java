package io.tidemark.client;

/** A collection's settings, and its size at {@code snapshotTs}. */
public record CollectionInfo(int partitions, long documentCount, long snapshotTs) {}
