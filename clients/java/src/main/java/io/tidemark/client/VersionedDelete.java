package io.tidemark.client;

/** A delete that applies only if {@code version} is at least the version recorded for the id. */
public record VersionedDelete(String id, long version) {}
