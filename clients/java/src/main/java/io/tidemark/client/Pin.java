package io.tidemark.client;

/**
 * Keeps the snapshot at {@code snapshotTs}, and every later one, readable until {@code expiresTs}.
 *
 * @param holdChanges whether the changes after the snapshot stay readable too
 */
public record Pin(String pinId, long snapshotTs, long expiresTs, boolean holdChanges) {}
