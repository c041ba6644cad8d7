package io.tidemark.client;

/** The cluster's progress. {@code mergeCount} and {@code deletedFileCount} are cumulative. */
public record ClusterStatus(
        long watermarkTs,
        long manifestVersion,
        long deltaRowCount,
        long segmentCount,
        long mergeCount,
        long deletedFileCount) {}
