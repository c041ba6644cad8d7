package io.tidemark.client;

/**
 * Erases what was deleted, replaced or dropped at or below {@code purgeTs}.
 *
 * @param collectionKnown false if no live or recently dropped collection has the name; the purge then covers them all
 */
public record Purge(long purgeTs, boolean collectionKnown) {}
