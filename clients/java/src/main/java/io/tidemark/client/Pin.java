package io.tidemark.client;

/** Keeps the snapshot at {@code snapshotTs}, and every later one, readable until {@code expiresTs}. */
public record Pin(String pinId, long snapshotTs, long expiresTs) {}
